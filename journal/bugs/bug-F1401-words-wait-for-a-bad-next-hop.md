# F1401: a starving relay's words waited for the link that starved it

**Found by** rough night 3078 (4.01 s) and seed 4 of lantern-bay-real's festival (2.93 s).

**Cause.** Facts go to the neighbour that is first with stamps. A sender behind a link that loses 80 to 95% is often still first, since the good neighbours speak only in their turns. Shunning it did not last, because a turn comes less often than all are forgiven.
So the reports that the link was bad, that a good one had come back and that the relay was dark all waited, for 1.7 to 3 s.

**Fix.** After four packets and 32 frames with no acknowledgement, facts are addressed to everyone. Each hearer takes them whose own way up does not lead straight back.

**Test.** `test_f1401_...` in tests/mac/test_facts.py.
