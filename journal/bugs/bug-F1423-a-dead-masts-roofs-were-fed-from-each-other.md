# F1423: a dead mast's roofs were fed from each other

**Found by** tracing falls of the ladder in cities of masts. In rough nights 3003 and 3015 it fell to 0.8 Mbps for everybody, for up to 2.6 s after a mast had died.

**Cause.** One neighbour had not yet reported the mast lost, so its roofs still seemed reachable through it. Plans use as few doubtful links as they can, so only one roof of each cluster kept its link to the mast.
The repair then found slots for a dozen roofs to pass every layer on to the others.

**Fix.** A relay that is presumed dead, and is needed all the same, keeps its links to all who have no other way. The plan then stays as it is.

**Test.** `test_f1423_*` in tests/controller.
