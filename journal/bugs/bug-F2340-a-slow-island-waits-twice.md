# F2340: roofs behind very slow backhaul are dark for over 3 s after a head-end restarts (partly open)

**Found by** a model as developer, in simulation, while mending [F2046](bug-F2046-a-slow-dead-end-darkens-everybody.md).

**Cause.** The head-end waited out a lease that covers the link's delay, however long ago its predecessor had died. Its video then had to cross the link.

**Fix.** The gateways know when the last lease really ends, and the fallback rescue already starts there. It used to run only when no commit came within 0.5 s. Now a restarted head-end drops a commit that uses backhaul and whose lease is over 1 s, asks the gateways at once, and takes the commit when the leader sends it again. If some gateway does not answer, it takes the commit after 0.25 s. A deep city of radios is left alone, since its rebooted relays use the wait to learn the time. To the safety rules this is a commit that came late, so their models are unchanged.

| Longest outage, simulated | Before | After |
|---|---|---|
| 1,500 ms | 3.95 s | 2.58 s |
| 2,000 ms, with or without radios beyond it | 5.2 s | 3.08 s |
| 2,000 ms, when both of two head-ends were lost | Over 3 s beside the gateway too | 3.08 s, and only beyond the link |

**What is left.** The head-end now stamps 0.06 s after its start. The rest is that start and its encoder's, which are charged 0.85 s, the first keyframe, and the link's 2 s. So the promise holds for links of up to about 1.9 s.

**Not built.** A lease that leaves the island out would change what the models of takeovers prove, and could gain no more.

**Tests.** The two `test_f2340` in `tests/simulation/test_slow_dead_ends.py`. That for 2,000 ms is expected to fail.
