# T24: the recorder's death ended the run

**Found by** the project's own documents: docs/formats.md described a restarted recorder and docs/running.md ended the run (X2).

**Cause.** Only the recorder could give a snapshot, so nothing could bring a new one into step.

**Fix.** Any replica in step can now give one, by the mechanism of T13, and the launcher restarts the recorder like any role. The record states the
gap. A far shard lacks the bodies of coded packets that its relays cannot hear, so a recorder that began from one gives no snapshot for a second, by
when they are too old to be sent.

**Tests.** `tests/testbed/test_rejoining.py`, at the hub and on a real run. The test that the run ends without its recorder is gone; the one for the
hub stays.

**Cost.** If the recorder dies while no shard is in step, no copy of the air is left and the run still exits 2. A recorder that is stopped, and not
dead, still holds the air.
