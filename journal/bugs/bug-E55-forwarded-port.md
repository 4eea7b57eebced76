# E55: `/links` ignored `X-Forwarded-Port`

**Found by** an independent tester, a model. Behind a proxy on port 8080 that passes the name and the port in separate headers, the printed codes led to port 80.

**Cause.** Only the host headers were read.

**Fix.** A name without a port takes the one in `X-Forwarded-Port`. Ports 80 and 443 are left to the scheme, since a proxy behind another that ends TLS reports 80 for https.

**Test.** `test_e55_a_code_has_the_port_that_a_proxy_names_apart_from_the_host`.

**Cost.** A proxy that names an inner port, as one behind a port mapping can, gets that port printed. Each card shows its address in words.
