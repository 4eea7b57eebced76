# T106: a shard that started during a join was taken for absent

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** Half the city stayed dark after two machines had lost power together.

**Cause.** A dead connection of the shard waited at the new hub. It was served first, and the conductor was told that the shard had left. Nothing told it of a shard that went on through the takeover.

**Fix.** The hub passes over a connection that has closed, and tells the conductor of every shard that goes on.

**Tests.** `test_t106_t111_` in `tests/air/test_who_runs_the_air.py`. Each random history there also ends with this check.
