# F1170: three relays starve for 3.44 s with two head-ends

**Found by** the swarm, and replayed on 2d2993a3.

```sh
lanterncast swarm --seed 35 --relays 20 --head-ends 2 --maintenance --out record
```

r0, r4 and r5 are reachable without a second of base pictures for 3.44 s, from frames 1180 and 1182, which breaks promise 4.

**Cause.** It is [Y6's second pattern](bug-Y6-takeovers-with-no-cure.md#with-a-playout-delay), and the mesh has no part in it. The record's own pictures have gaps of 0.44, 0.47, 0.54 and 0.47 s, one at each of four takeovers.
The runs between them last 0.56, 0.73 and 0.23 s, so no relay can have an unbroken second. The figure was the same at 38143b33.

**Fix.** [The standby goes on with the stream](../going-on-with-the-stream.md), which also has the cost.

**Test.** `test_f1170_...` in tests/simulation/test_known_breaches.py was a strict expected failure, and passes.
