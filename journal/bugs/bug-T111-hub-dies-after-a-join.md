# T111: a hub's death after a join darkened every viewer

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** Each viewer lost 1.2 to 1.7 s, and the record had no event.

**Cause.** A conductor that had joined had never been told of the shards ([T106](bug-T106-shard-absent-for-good.md)). So it told the next hub that none had joined, and all had to join anew.

**Fix.** That of T106.

**Tests.** `test_t106_t111_` in `tests/air/test_who_runs_the_air.py`.
