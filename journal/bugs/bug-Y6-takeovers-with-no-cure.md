# Y6: two patterns of failure still break the 3 s (a limit)

**Found by** the simulator's swarm, in the first build of 0.3.0.

**Cause.** With a gateway, one head-end and most controllers lost together, the survivor cannot rule out a newer epoch. And if each head-end is lost within 0.13 s of taking over, neither makes a picture.

**Fix.** None. [Surviving takeovers](../surviving-takeovers.md) shows two histories that the survivor cannot tell apart, in one of which going on breaks promise 2. The argument was read again, and holds.

**What it says.** The survivor names whom it does not hear (`head_end/wait_watch.py`). In the second pattern nobody waits: the page lists each loss.

**Test.** Those with this id in tests/head_end/test_necessary_waits.py.

**Tried or weighed.** A gateway's keeper could remember the epoch across a restart of the process. That does nothing for a machine that reboots or stays dead, which are the cases that matter, so it was not built.

**Cost.** The outage lasts until the majority returns.

## With a playout delay

The new rule on starvation widens the second pattern. Nine takeovers, one every 0.45 s, leave viewers no outage over 0.44 s, but no unbroken second of pictures for 4 s. A takeover waits out a term of 0.3 s, which is longer than a stream may pause. An expected failure in tests/simulation/test_standby.py holds it.
