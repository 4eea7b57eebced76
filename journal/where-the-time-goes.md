# Where the time goes

## The question for a quiet machine of 32 cores

Does metropolis-4k's festival on real, one-way links run in real time, and if not, who holds each frame up? A shared machine cannot say, since a frame waits for the slowest of some hundreds of processes.

`python -m benchmarks.festival --mesh MESH --scenario FILE --probes FOLDER` measures it. The machine was a virtual AMD EPYC with 32 cores and 64 GB that ran nothing else. The weather is from seed 7702.
The city has 4,000 relays in 16 districts, and the scenario has 3,000 events a second.

## Before any change, at 741fd2e5

This is one run. A second, which was also profiled, ran at 0.69 in its worst 5 s.

| Phase | Took | Limit | Half done | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Launch | 29.2 s | About 15 s: 10 s of search as ordered, 4.3 s of air, and the imports | Relays attached at 9.5 s | 11.7 s | 12.7 s | It waits for the first plan, from 8.1 to 20.2 s. The first 4.3 s of air then run at half speed, since every sender thinks in every frame. |
| 61.2 s of air | 67.3 s, and 0.75 of real time in the worst 5 s | 10 s, at 5.1 cores of 32 | | | | See below. |
| A frame: the shards play | | 0.1 ms | 4.1 ms | 5.8 ms | 7.7 ms | No shard was last in more than 13% of frames. A shard waits 1.8 ms a frame for a core. |
| A frame: their relays have answered | | 1.4 ms | 9.5 ms | 13.8 ms | 16.8 ms | None was last in more than 10%. The 413 relays of a frame wake together, and each waits 0.9 ms for a core. |
| Audit | 194 s | 8 s | | | | It is one process. The record lacked 69% of its frames, so a whole one would take longer. |

| Single steps, in ms | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| From one frame to the next | 9.6 | 35 | 426 |
| Playing a district | 3.1 | 8.9 | 27 |
| The conductor is behind by | 11 | 104 | 516 |
| A controller is behind by | 2.7 | 282 | |
| A repair | 130 | 366 | 393 |
| An improvement | 155 | 1,100 | 1,210 |
| A search | 772 | 1,930 | 2,010 |
| A commit | 115 | 1,190 | 1,800 |

| Cores for each second of air | Computing | In the kernel, which is mostly sending | Waiting for a core | Limit | The limit is |
|---|---|---|---|---|---|
| Relays | 7.2 | 1.6 | 38.6 | 1.4 | 41,000 wakes at the 33 µs of roofline.md |
| Shards | 7.1 | 1.5 | 2.9 | 0.9 | 3.4 million receptions at 40 ns, and 18 µs to send each wake |
| Head-end and its watch | 2.0 | 0.1 | 0.3 | 1.7 | libvpx, as measured |
| Controllers | 1.5 | 0.1 | 0.4 | 0.6 | Three times what a follower must hear |
| Planners | 1.1 | 0.1 | 0.1 | | Nothing waits for them. |
| Conductor and page | 0.7 | 0.1 | 0.2 | 0.1 | 3,000 events at a guessed 30 µs |
| Hub | 0.3 | 0.2 | 0.3 | 0.1 | 50 messages a frame at 18 µs |
| Recorder | 0.3 | 0.1 | 0.1 | 0.1 | 2 million rows at a guessed 50 ns |
| Keepers, viewers' servers and etcd | 0.6 | 0.1 | 1.6 | 0.2 | A guess |
| All | 20.8 | 3.9 | | 5.1 | |

No process waited for a disk for as much as 0.05 s. Of the 67.3 s, the hub waited 43.1 s for shards, 5.6 s for the conductor and 0.4 s for the head-end. The processes held 29.7 GB, of which the relays had 23.2.
The lead changed hands 15 times while the run counted, though the scenario kills one leader. The worst-served rate was 1.89 Mbps.

`rough.py`'s city of 4,000 relays on masts, with seed 3, ran at 0.957 in its worst 5 s, on 20.9 cores and 30.8 GB.

## The next question

Do the changes to the conductor, the shards and the leader reach real time, and does it help to favour the shards in the system's scheduler, or to ask relays for their orders earlier?
