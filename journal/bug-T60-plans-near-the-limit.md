# T60: a plan near the stated limit of 8 MiB is not committed (open)

**Found by** a developer, a model, on real store processes, with a commit padded to 7.5 MB. One of 3 MB is committed since T59. A plan of 32,000 rows, the most that a mesh may have, took 0.25 MB.

**Likely cause.** The plan is compressed, sent to etcd as JSON, read back by each member and written to disk, all within the second in which every request must be answered. It was not profiled.

**Tried.** Repeating a large write later (T59) was not enough. A deadline that grows with the plan would break the promise of an answer within 1 s, and was not built.

**Test.** An expected failure in `tests/store/test_large_plans.py`.
