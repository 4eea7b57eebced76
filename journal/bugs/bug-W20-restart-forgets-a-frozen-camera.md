# W20: restarting the standby put a frozen camera on the air for good

**Found by** an independent tester, a model, on real processes.

**Cause.** A feed counts as frozen only if it is seen to stop. A new process saw a still picture, took it for the better source, and was handed the show.

**Fix.** The conductor remembers which sources the active head-end has seen freeze, and tells each head-end with the operator's choice. One that has seen no sign of life in such a source takes it for frozen.

**Test.** `test_w20_…` in tests/video/test_switcher.py.

**Cost.** None. A camera that is already frozen when a run starts still passes for a still.
