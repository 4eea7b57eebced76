# T20: one interrupted start made every later one fail

**Found by** an independent tester, a model, which linked `cluster/record` to another disk, and stopped a start that was waiting for other machines.

**Cause.** The link's target had made way, and a folder cannot be made through a dangling link.

**Fix.** A link is always resolved. The other half of T20, a relative `--video` in `setup`, was mended by the first build of 0.3.0, which makes the
path absolute.

**Tests.** `tests/testbed/test_record_folders.py`, and `test_unattended.py` for the video.

**Cost.** None.
