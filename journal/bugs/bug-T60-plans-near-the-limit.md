# T60: a plan near the stated limit of 8 MiB is not committed (open)

**Found by** a developer, a model, on real store processes, with a commit padded to 7.5 MB. One of 3 MB is committed since T59. A plan of 32,000 rows, the most that a mesh may have, took 0.25 MB.

**Causes.** A profile on three cores showed two. No plan of over 4 MiB could be read back at all, which is fixed ([T71](bug-T71-answers-over-4-mib.md)). The other is time, for 7.5 MB:
0.2 to 0.3 s to compress it, and 0.7 to 0.9 s inside etcd's write through the JSON gateway, before any member has read it back or written it to disk. Every request must be answered within a second.

**Tried.** Repeating a large write later (T59) was not enough. A deadline that grows with the plan would break the promise of an answer within 1 s, and was not built.
Nor was letting the write go on after its answer: a leader that has been silent for 0.6 s is deposed, which fences that write.

**Test.** An expected failure in `tests/store/test_large_plans.py`.
