# W2641: a failure above both paths took a drain back

**Found by** a tester, a model, on real roofs over IP. The gateway, or a roof that fed both, had rebooted, and a sound way round was blamed.

**Cause.** Only the part of the old tree below the drain was looked at, and those behind a gateway that had just returned got no time.

**Fix.** It is the rule of [W2405](bug-W2405-restart-behind-takes-a-drain-back.md), which now looks at the whole of both trees. The script passes.

**Test.** `test_w2641_...` in tests/web/test_detours.py.
