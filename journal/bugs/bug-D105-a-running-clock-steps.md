# D105: a relay from the losing side of a split was booted again

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** Relays that had restarted during a split sent up to 0.9 ms from their slots after it, with up to 1,571 collisions.

**Cause.** The oscillators, and the note of which process had booted each, were part of the air. The returning shard threw its air away for the deputy's, which had never seen those processes.

**Fix.** An oscillator now belongs to its relay's machine (`air/relay_history.py`). In each frame a shard leaves its relays' clocks in its launcher's memory. It hands them to any hub that it joins, which puts them into every replica before the shard's snapshot is taken.

**Tests.** Those named `test_d105_` in `tests/air/test_who_runs_the_air.py`, where every relay checks its own clock at each wake. The tester's script now shows no collision.

**Not taken.** A clock that is a pure function of seed, life and frame needs no memory, but would have changed the clocks of every seeded fault test.

**What is left.** [D223](bug-D223-a-shards-own-machine-reboots.md).
