# T41: a recorder that was stopped by a signal darkened the city

**Found by** an independent tester, a model, who stopped it for 15 s. Viewers had no video for 13.9 s.

**Cause.** The air waits for the recorder, and nothing acted on its being stopped.

**Fix.** Its launcher continues it at once. It is no node, so there is no pause to honour.

**Test.** `test_a_recorder_that_is_stopped_from_outside_holds_up_nothing`.

**Not chosen.** Replacing it, as after its death. That leaves a gap in the record, and this leaves none.

**What stays.** A recorder that hangs without being stopped still holds the air. So does a stopped hub, which stands in for physics.

**Cost.** None.
