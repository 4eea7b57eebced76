# T2064: roofs refuse viewers who come by IPv6, and a zone's name loses its capitals

**Found by** a model as tester, on real processes. A roof that was to serve on all its addresses answered only on those of IPv4, and `[fe80::1%enP4p65s0]` was stored as an interface that does not exist.

**Cause.** The listener was bound to `0.0.0.0`, and the whole address was put in lower case.

**Fix.** A viewer server that is to listen everywhere takes both families, so site files need not change. Only host names are put in lower case.

**Test.** The two `test_t2064` in `tests/standalone/test_addresses.py`. Both scripts pass.
