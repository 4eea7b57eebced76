# Cheaper relays: fewer wakes, and mypyc

## The problem

Relays are the largest part of what a city costs. `python -m benchmarks.wakes` replays a simulation's inboxes to 900 real processes. For a calm lantern-bay it gave 110 wakes a frame, where 0.3.0 had 75.
All timings here are from four cores of a machine whose other cores were busy, and vary by a fifth.

## Each change alone

| Change | Gain | Kept? |
|---|---|---|
| Pictures are handed over four frames earlier | 110 to 68 wakes a frame, each with more video | Yes |
| mypyc, at `-O1` | 470 to 312 µs a wake, and 4.0 to 3.3 MB a relay. It compiles in 47 s. | Yes |
| mypyc, at `-O2` | 527 and 568 to 359 µs, so no better. It compiles in 63 s. | No |
| Constant numbers are put in place of their names before mypyc sees them | Looking names up was about a tenth of the compiled relay's samples in `perf`. With this, mypyc saves 37 and 48%, against 34%. That is within the noise. | Yes |
| A controller copies the asks when they are read, and skips a page of links that it has heard | These were 20 and 22% of a profile of metropolis-2k's controllers and head-end. Not measured afterwards. | Yes |

With all of these, 15 s of a generated festival in lantern-bay took 6.3 cores for each second of air, and 7.2 GB. Relays took 1.95 cores and controllers 0.93. That was one run on four shared cores, at a factor of 0.23,
so it does not show real time on six. An earlier one, on a busier machine and without the last two changes, took 9.5 cores and 6.8 GB.

I had expected longer naps to be the cure. Counting the wakes by the length of their orders showed something simpler: listeners woke twice in each cycle, after 13 and 3 frames, or 15 and 1. A relay handed over only the pictures
that fell due within a nap, but woke for any that was four frames from being late. So the next picture cut nearly every nap short.

## Two relays from one source

roofline.md turned mypyc down because it needs a C compiler and leaves two products. Now the launcher compiles the relay into the user's cache while numba compiles the rest, and runs plain Python if it cannot. The compiled modules are
loaded beside the plain ones. So a test gives every relay of a simulation a compiled twin, and compares each order, report and picture.

The benchmark's digest of the orders showed why that is needed. The first build compiled cleanly and chose no feeders. A row was then a `msgspec.Struct` declared in a compiled module, and the fault went when it became a `NamedTuple`.
mypyc also refuses an `int` that is assigned to a `float` variable, which mypy allows. That test fails with the line.

## Not built

- Listeners could sleep for two cycles while their radios see no trouble, which would save about 20 wakes a frame. It would delay a changed ask, and only relays without real viewers could do it, since pictures would come in bursts of 0.32 s.
- A radio could hand over only the headers of layers that nobody watches. Copying was about a twentieth of the samples, and a watched city would gain nothing.
- The leader compares every access point's ask with what it gets whenever any ask changes. That was another 22% of the profile.

## A wake with no interpreter in it

A compiled wake still spent half of its time in Python's library, and only a seventh in its own code. Every number that `struct` read or wrote was an object, and the loop round the relay was not compiled at all.
The orders' digest stayed the same through all of these. Cold figures are from `benchmarks.wakes` on a machine that lost a fifth of its time to its host, so only pairs that ran side by side compare.

| Change | Gain | Kept? |
|---|---|---|
| Constant `Struct`s are rewritten as bare reads and writes before mypyc sees them. Video stays in the inbox that brought it. The shell and the viewers' line are compiled. | Together, 360 to 243 µs cold | Yes |
| No dataclass, `hypot`, `sorted` or starred assignment in a usual wake, and `mac.radio` compiled too | 50 to 33 µs warm, and 10 interpreted calls a wake become none | Yes |
| The keeper lists the mesh's neighbours and access points before it forks. Each relay had done so for itself. | 0.4 MB a relay in a city of 250, and more in a larger one | Yes |
| Filling the holes in the keeper's heap, for the third time in this journal | 243, 294 and 284 µs against 247, 288 and 296, and no memory | No |
| A `malloc` that never trims | 293 and 302 µs against 297 and 296 | No |

A relay has 2 MB of its own before it has run a line of its own, from the reference counts that it and its keeper touch round the fork. Only a leaner parent could save that.
