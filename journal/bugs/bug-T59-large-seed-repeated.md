# T59: a founding with large plans swamped its own etcd

**Found by** a developer, a model, trying a tester's lead on plans near 8 MiB, on real store processes and busy cores. After three commits of 1 MB and a restart, nothing was
committed for 15 s. A plan of the largest city takes about 0.25 MB, but a seed carries up to 32 plans, and so up to 4 MB.

**Cause.** A write is repeated after 50 ms, in case it went to a dying leader, whatever its size. Each founder's repeats made the first attempts later still.

**Fix.** A write is given a second more for each 2 MB. The same restart then took 1.2 s, and plans of 3 MB, which had never been committed, were.

**Test.** `tests/store/test_client.py`, seen to fail.

**Cost.** A commit of 900 rows that meets a dying leader is repeated a few milliseconds later.

Plans nearer the limit still fail: see T60.
