# T60: a plan near the stated limit of 8 MiB was not committed

**Found by** a developer, a model, on real store processes, with a commit padded to 7.5 MB. One of 3 MB is committed since T59. A plan of 32,000 rows, the most that a mesh may have, took 0.25 MB.

**Causes.** A profile on three cores showed two. No plan of over 4 MiB could be read back at all ([T71](bug-T71-answers-over-4-mib.md)). The other is time, for 7.5 MB:
0.2 to 0.3 s to compress it, and 0.7 to 0.9 s inside etcd's write through the JSON gateway, before any member has read it back or written it to disk. Every request had to be answered within a second.

**Fix.** Past 0.5 MB the deadlines grow in proportion to the plan: the request's, a follower's for copying it, and the time for which a leader goes on beating while it waits.
A commit is compressed on a thread, since that alone silenced a leader for long enough to depose it.

**Tried.** Repeating a large write later (T59) was not enough. Letting the write go on after its answer was not built: the leader then retakes the lead, which fences that write.

**Cost.** While the store holds such a plan, a failure is answered in up to 17 s, and no longer in one. The two figures could not both hold: swaps of 7.5 and 8 MB took 2.6 and 2.5 s on a loaded machine.

**Test.** `test_t60_…` in `tests/store/test_large_plans.py`, which was an expected failure. It runs the store alone. No whole cluster has been run with such a plan.
