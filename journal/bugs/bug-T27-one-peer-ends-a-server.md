# T27: one connection could end a role's whole server

**Found by** an independent tester, a model, from reading the code. The second case crashed a controller in a test of full disks, which then hung.

**Cause.** Each peer's handler ran in the server's task group, outside its `try`. And Python 3.11's `sock_accept` raises in a callback if it is cancelled just as a caller arrives, which `run_loop` takes for a crash.

**Fix.** An `OSError` drops only that peer. `connections.accept` waits for the listener to be readable, and accepts by itself.

**Test.** The two `test_t27_…` in tests/testbed/test_listening.py.

**Cost.** None.
