# T110: the only shard never rejoined a deputy

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** With one group of relays, the city was dark from the shard's death until the air's command returned.

**Cause.** The shard held the only copy of the air, and a hub could go on only from a copy.

**Fix.** A deputy now goes on with no copy. The first shard to come begins an empty air in the present frame, with its relays' clocks and the added roofs from its launcher's memory ([D105](bug-D105-a-running-clock-steps.md)).

**Tests.** `test_t110_` in `tests/air/test_who_runs_the_air.py`.

**Not taken.** A second copy beside the deputy would die with the same machine, and does not exist yet if the shard dies with the air's.

**Cost.** The radios lose what they had queued, and ordered cuts and losses end.
