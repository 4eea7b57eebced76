# W58: an isolated controller was in no metric

**Found by** an independent tester, a model. `/status` listed it as down, but no alert fired, though the next failure would lose the majority.

**Cause.** The metric counted the states of processes, and an isolated one is live.

**Fix.** `lanterncast_controllers_down` counts the dead, paused and isolated, as the one for head-ends does, and `LanterncastControllerDown` uses it.

**Test.** `test_w58_…` in tests/web/test_operator_monitor.py. **Cost.** A saved copy of the rules still works, but must be fetched again to gain this.
