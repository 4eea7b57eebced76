# W2241: on real roofs, a restarted head-end put a frozen camera back on the air

**Found by** a tester (a model). A restarted standby took the frozen feed for a still, ranked itself the fitter, and
took the air from the backup. The page called the source up. This is W20 again.

**Cause.** Only the emulator's conductor told a new head-end which sources had frozen.

**Fix.** The head-ends keep that themselves (`frozen_sources.py`), under the emulator too: the active one tells the
other, and each remembers it through a restart or a reboot for five minutes. The conductor's part is deleted.

**Test.** `test_w20_w2241_*` in tests/sources/test_switcher.py, which is W20's test with the new messenger.
