# W2705 (partly open): a relay that was slow to start broke promise 1

**Found by** a tester, a model, once, after all eight keepers of a city of 1,320 relays were killed. Beside the outages of [F2800](bug-F2800-a-new-keeper-forked-slowly.md), `audit` reported a `ragged-switch`.

**Cause.** A restart is on record from its order, and the mesh counts as settled 5 s later. This relay's first packet came after 5.04 s, with the epoch before the running one. It had missed the switch, which the promise allows.

**Fix.** A relay that has been killed may lag until it has served video again. The same wait is still an outage, so the run fails as before, but by promise 4.

**Cost.** The judge is kinder by that much. The outside checker is unchanged, and would still report it.

**Still open.** I then killed all the keepers of 2,000 relays on overloaded cores, in two runs. One had only outages. The other had an outage of 7.1 s, and nine ragged switches, and its record was not kept.
My guess is that those relays had video again, and lay behind others that were still starting.

**A verdict of the tester's run that was right.** `unasked-switches` named a relay that had been restarted 7.6 to 8.8 s before its five changes. It did make them, and later than the rule allows. It had started 3.4 s late because of F2800, and the controllers were still repairing 4.3 s after the restart. Nothing was changed for that.

**Test.** `test_w2705_...` in tests/audit/test_promises.py. A relay that has video again is still caught.
