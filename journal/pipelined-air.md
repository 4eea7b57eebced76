# Hiding the round trip

## The problem

In release 0.1.0 a frame took the round trip to the shards plus 6 to 8 ms, while every relay machine had cores idle. With
40,000 viewers the factor was about 0.8, and a round trip of 7 ms alone gave 0.76.

## Options

Relays now have a frame to think, so the batch for frame f + 2 can travel while f + 1 is played. The loop from the hub
through a shard and its relays may take two frames. The runs below are lantern-bay's festival on 17 machines, 12 of them
with 75 relays and their share of 40,000 viewers.

| Design | Round trip | Result |
|---|---|---|
| Two frames for the loop (38d1884) | 3 ms | Never more than 6 ms behind the clock at any whole second while the crowd watched. |
| The same (b8db87c) | 10 ms, measured as 11 to 12 | 0.92 on average: the loop took 21.6 ms. I had guessed 18. The slowest of 12 shards sets the pace. |
| Shards send batches to each other, and wait half a round trip | | Not built. A shard would play its own batch before anyone else had it. If it were then cut off, its relays would have heard a frame that is not on record. |
| A far shard that keeps the air behind asks its relays one or two frames earlier (29335d6) | 10 ms | Kept: 0.992 over the worst 5 s. |

The contract lets a relay think for longer, but each frame of it delays repairs of lost packets and uses lease. So the hub
gives a lead only to a shard on another machine, only when it is late while the air is behind, and takes it back after 2 s
unused. A run on one machine keeps the timing of `simulate`.

The first two runs with a crowd showed 0.91 and 0.97 although they kept time throughout the festival. The dip was the
moment at which all 40,000 viewers left and the load generators, on the relays' machines, gathered their results. I did not
separate the two causes. The crowd now leaves just after the counted span.

## One machine

Pinned to 10 cores of a quiet EPYC (108015c), the festival is short of CPU, not of time to wait:

| Shards | Factor | Cores for real time | Of which shards |
|---|---|---|---|
| 5 | 0.51, 0.77 | 10.4, 10.3 | 2.4 |
| 4 | 0.90 | 9.4 | 1.9 |
| 3 | 0.89 | 8.7 | 1.5 |

In lock step more shards shortened the frame. With the pipeline they only repeat the physics, so the default is now one for
each 3 cores. Relays take 4.6 cores: 155 wakes a frame at 240 to 290 µs, four fifths of it in the interpreter.

Scheduling was switched every 1.5 s within a run on 6 cores, on each of four machines. `SCHED_BATCH` for relays gave 0 to 7%
more frames a second, and is kept. Pinning each relay to a core gave from 5% fewer to 7% more, and is not.

With that, 3 shards and fewer wakes (b7978ca), two runs on 10 cores needed 8.1 and 8.2 cores and gave 0.74 and 0.95. In both the
air fell furthest behind in its first 5 s, while relays were still joining. The first had no lapse of 0.1 s after its first
7 s, and the second lost about 0.17 s at a repair. What is left is those bursts, not the mean.
