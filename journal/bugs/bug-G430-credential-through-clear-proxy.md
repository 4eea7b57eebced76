# G430: the credential was taken through a plain-HTTP proxy that named no scheme

**Found by** an independent tester, a model, on real processes. It sent such a proxy's headers.

**Cause.** Only a stated `http` was refused.

**Fix.** Through a proxy, the credential counts only if the proxy or the browser's `Origin` says `https`, and neither says `http`.

**Test.** `test_g430_…` in tests/web/test_proxies.py.

**Cost.** A program behind an HTTPS proxy that names no scheme is refused, and is told which header to set.

**A fault in the first fix.** It also refused a browser that came by a tunnel to loopback, which `test_the_page_asks_for_the_credential_when_it_is_needed` showed. An origin on loopback now counts as private.
