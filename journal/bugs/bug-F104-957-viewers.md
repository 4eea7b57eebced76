# F104: a relay under its unit took 957 viewers

**Found.** An independent tester, which is a model, found it on the real programs.

**Cause.** systemd's soft limit is 1,024 files, and only the emulator's launcher raised it.

**Fix.** `lanterncast relay` raises it in the same way.

**Test.** `test_t103_f104_` in `tests/standalone/test_keeping.py`.
