# D23: a second run's record seemed to take the epoch back

**Found by** independent testers' scripts, written by models for release 0.2.0. On the first build of 0.3.0 they saw epoch 10 followed by 9 and 10.

**Cause.** A record opens with the commit that the store inherited. A commit now has two epochs, an ordinary one and its rescue, and both were recorded. The store itself never went back.

**Fix.** Only the last of the two is recorded. Neither can air, since a head-end is told only of this run's commits; if one did, the audit would now call the ordinary one uncommitted.

**Test.** `test_a_second_run_on_the_same_state_…` in tests/testbed/test_scenarios.py. It and the outside checker's `state-goes-on` had been loosened by one epoch, and are as strict as in 0.2.0 again.
With the fix taken out, the test fails: epoch 6 is followed by 5.

**Cost.** The inherited ordinary plan is no longer in the later record.
