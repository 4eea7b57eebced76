# F1422: a district behind a weak link found no free slot in a frame with room

**Found by** tracing [F1421](bug-F1421-a-weak-districts-slots-were-given-away.md). With the search held back, the same district still fell to the base layer at every other repair.

**Cause.** Its upper layers could take only slots that were free as the frame lay. Round its first mast those had all been handed out against squalls, or were scattered.

**Fix.** For a sender on which ten or more such relays depend, its neighbours move their slots and give up idle ones. The same repair then gives the district all four layers.

**Test.** `test_f1422_*` in tests/planner.
