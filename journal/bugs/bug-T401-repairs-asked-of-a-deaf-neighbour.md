# T401: a listener asked for repairs from a neighbour that could not hear it

**Found by** a tester, a model, on real processes. With nothing failing, a roof with a usable parent starved.

**Cause.** A listener asked the sender that it heard best, and knew nothing of the way back.

**Fix.** Once a layer is late by half of what is timely, the relay asks its parent for 30 s. The plan chose that link knowing both directions, and there is still time to mend the hole.

**Not taken.** The radio's list of deaf next hops ([T400](bug-T400-reports-to-a-deaf-neighbour.md)) misses a neighbour that is never first with stamps.

**Cost.** A listener whose layers are late for another reason also asks its parent.

**Test.** `test_t401_` in `tests/simulation/test_one_way_links.py`.

**Later.** A listener does not know its parent, so this fix caused [F1022](bug-F1022-a-listener-asks-a-feeder-that-cannot-help.md). It was replaced there.
