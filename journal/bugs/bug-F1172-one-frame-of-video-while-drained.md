# F1172: a drained roof sends video in one frame (open)

**Found by** the swarm, and replayed on 2d2993a3.

```sh
lanterncast swarm --seed 16 --relays 20 --head-ends 2 --maintenance --growth --lossy --out record
```

The audit reports `video-while-drained` for r2 in frame 7854, which breaks promise 1.

**What is known.** When it was first seen, at a135c65d, a roof had been put back and taken back within one rescue. It has not been traced further.

**Test.** `test_f1172_...` in tests/simulation/test_known_breaches.py is a strict expected failure.
