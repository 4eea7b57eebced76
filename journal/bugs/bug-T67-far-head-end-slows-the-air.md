# T67: a standby 80 ms away held the whole broadcast at half speed

**Found by** an independent tester, a model, on real processes behind a delayed cable. Viewers got 14 pictures a second.

**Cause.** The air stayed within four frames of every head-end's answer, however long that answer had to travel.

**Fix.** A head-end may lag by its cable's round trip, as the kernel measures it, and two frames. The air so waits for a slow encoder, and not for distance. The tester's script then gave 30 pictures a second.

**Weighed.** Not waiting for the standby at all would have left the same bug for after it takes over.

**Test.** `test_t67_…` in tests/testbed/test_silent_machines.py. They use the new measure, so only the tester's script shows the old code failing.

**Cost.** A far head-end that is active now really is late, as in the simulator, where before it slowed everybody.
