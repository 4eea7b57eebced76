# W47: a deleted backup read as ready

**Found by** an independent tester, a model, on real processes. Nothing showed until it was needed.

**Cause.** A file that was up and off the air was never looked at.

**Fix.** Its own thread checks once a second that it can be read. If it cannot, or gives no answer in that second, it is down.

**Test.** `test_w47_…` in tests/video/test_switcher.py.

**Cost.** One system call a second for each resting file.
