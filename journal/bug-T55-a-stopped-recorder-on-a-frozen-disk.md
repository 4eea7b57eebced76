# T55: SIGSTOP of the recorder on a frozen disk stopped the broadcast

**Found by** an independent tester, a model, whose viewers were dark until the thaw.

**Cause.** A stop is reported only once every thread has stopped, so the supervisor never sent SIGCONT. T47's look was only for ends.

**Fix.** That look, now in `testbed/stuck.py`, also gives stops, so every change of state reaches the same handler whether or not a signal told of it.

**Not chosen.** A limit on the hub's wait for the recorder. It would also cover one that hangs without being stopped, which still holds the air. But it would turn a recorder that is only starved of CPU into a gap in the record, and there was no time to test that under load.

**Test.** The one that names T55 in tests/testbed/test_keepers.py.

**Cost.** None.
