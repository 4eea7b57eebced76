# T72 (open): machines more than 0.5 s of round trip apart never connect

**Found by** an independent tester, a model, on real processes. With 0.7 s between the head-end and its only gateway from launch, the city never lit.

**Cause.** Each try at a connection is given up after `CONNECT_S`, 0.5 s. With 2 s the same script lit the city, though it still broke a promise on the way, which was not traced.

**Fix.** None is in. A longer wait would slow every return after a cut, since the kernel repeats its first packet only after 1 s. The tries would have to overlap.

**Test.** An expected failure in tests/testbed/test_transport.py.
