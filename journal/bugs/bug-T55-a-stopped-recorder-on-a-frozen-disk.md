# T55: SIGSTOP of the recorder on a frozen disk stopped the broadcast

**Found by** an independent tester, a model, whose viewers were dark until the thaw.

**Cause.** A stop is reported only once every thread has stopped, so the supervisor never sent SIGCONT. T47's look was only for ends.

**Fix.** That look, now in `testbed/stuck.py`, also gives stops, so every change of state reaches the same handler whether or not a signal told of it.

**The rest.** A recorder that hung without being stopped still held the air: for 11 s under a tracer, until that let go. The hub now says for how long it has stood still with no word from the recorder, and at 1.5 s the launcher kills it.
A plain limit would turn a recorder that is starved of CPU into a gap in the record. So one with a thread that is running, or waits for a core, gets the 6 s that a shard gets.
The first version then hung the conductor, which waited for the killed recorder while the tracer kept its end from it. Such a child now counts as stuck, like one in a disk.

**Tests.** Those that name T55 in tests/testbed/test_keepers.py and test_rejoining.py.

**Cost.** The record lacks the rows that the hung recorder held, and says so. One that spins still holds the air for over 3 s, which fails the audit.
