# T2054: the planner's process grew by 12 MB an hour

**Found by** a model, in [six simulated hours](../long-shows.md) of 100 relays: 324 to 382 MB.

**Cause.** Every search left its `Routes`, with their arrays, in a cycle: a cached property held the object itself. A
planner collects cycles only after 200,000 more objects have come than gone, and a search leaves about ten large ones.

**Wrong guess.** That compiled code leaked. numba's count of live allocations stayed level over every kind of job.

**Fix.** The property no longer holds itself. The test then found a second cycle, through the report of progress of a
first plan, which is now made only if somebody listens.

| One rough minute's 151 jobs, played 21 times over; traced KiB | After 1 | 11 | 21 |
|---|---|---|---|
| Before | 579 | 1,637 | 2,448 |
| After | 500 | 765 | 785 |

That was 5.6 MB an hour on this night, which has four searches a minute.

**Not shown.** No long show has run since, so the rest of the row stands: six simulated hours with real losses, and an
hour of real processes, must still show level memory in every role.

**Test.** tests/simulation/test_planner_garbage.py fails for any class that a job leaves in a cycle.
