# E18: a wedged camera was never opened again

**Found by** an independent tester, a model, from reading the code.

**Cause.** A blocking read of a v4l2 device has no timeout.

**Fix.** The device is opened without blocking, and is polled. After 3 s with no picture it is opened again.

**Test.** `test_e18_…` in tests/video/test_fetching.py, on a stand-in. No device was at hand.

**Cost.** A picture waits up to 5 ms more.
