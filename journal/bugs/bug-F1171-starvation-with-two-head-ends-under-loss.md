# F1171: a relay starves for 3.10 s with two head-ends in a lossy city (open)

**Found by** the swarm, and replayed on 2d2993a3.

```sh
lanterncast swarm --seed 19 --relays 20 --head-ends 2 --maintenance --growth --lossy --out record
```

r3 is reachable without a second of base pictures for 3.10 s, from frame 1900, which breaks promise 4.

**What is known.** The head-ends are paused in turn. The figure was the same at 38143b33. The cause has not been traced, and may be F1170's.

**Test.** `test_f1171_...` in tests/simulation/test_known_breaches.py is a strict expected failure.
