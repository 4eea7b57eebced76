# F1170: three relays starve for 3.44 s with two head-ends (open)

**Found by** the swarm, and replayed on 2d2993a3.

```sh
lanterncast swarm --seed 35 --relays 20 --head-ends 2 --maintenance --out record
```

r0, r4 and r5 are reachable without a second of base pictures for 3.44 s, from frames 1180 and 1182, which breaks promise 4.

**What is known.** The head-ends are paused in turn. The figure was the same at 38143b33. The cause has not been traced, and may be Y6's.

**Test.** `test_f1170_...` in tests/simulation/test_known_breaches.py is a strict expected failure.
