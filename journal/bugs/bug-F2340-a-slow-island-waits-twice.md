# F2340: roofs behind very slow backhaul are dark for over 3 s after a head-end restarts (open)

**Found by** a model as developer, in simulation, while mending [F2046](bug-F2046-a-slow-dead-end-darkens-everybody.md). Behind a link of 1,500 ms the outage is 3.95 s, and behind one of 2,000 ms it is 5.2 s. The rest of the town keeps the promise.

**Cause.** The head-end waits out a lease that covers the link's delay, and its video must then cross the link.

**What might cure it.** Neither was built. The lease could leave the island out, if each commit named the frame by which its own longer notice ends, and a successor waited for that. Or the gateways could tell a restarted head-end the last horizon that they took. Both change what the exhaustive models of takeovers and fallback rescues prove.

**Test.** `test_f2340` in `tests/simulation/test_slow_dead_ends.py` is expected to fail.
