# T8: a terminal that took no output stopped the broadcast

**Found by** an independent tester, a model, which pressed Ctrl-S and killed a relay. The air played 1.3 s in 14.6 s.

**Cause.** Every process logs straight to standard error.

**Fix.** While a run lasts that is a pipe of 1 MiB which never blocks, and one thread of the launcher empties it (`testbed/log_pipe.py`). A queue in
each process would have needed a thread in every relay, and would have missed what libraries print.

**Tests.** `tests/testbed/test_endings.py`.

**Cost.** Past 1 MiB lines are dropped, and the log says so. A launcher that is killed may lose its last lines.
