# F1171: a relay starves for 3.10 s with two head-ends in a lossy city

**Found by** the swarm, and replayed on 2d2993a3.

```sh
lanterncast swarm --seed 19 --relays 20 --head-ends 2 --maintenance --growth --lossy --out record
```

r3 is reachable without a second of base pictures for 3.10 s, from frame 1900, which breaks promise 4.

**Cause.** It is [F1170](bug-F1170-starvation-with-two-head-ends.md)'s. The record's pictures have gaps of about 0.5 s at four takeovers, with runs of 0.23, 0.63 and 0.30 s between them. The relay that starves is the gateway.

**Fix.** [The standby goes on with the stream](../going-on-with-the-stream.md), which also has the cost.

**Test.** `test_f1171_...` in tests/simulation/test_known_breaches.py was a strict expected failure, and passes.
