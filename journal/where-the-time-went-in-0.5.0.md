# Where the time went in 0.5.0

**4,000 lossy relays do not run in real time.** One quiet machine of 32 cores reaches 0.8 in its worst 5 s, and [22 machines](four-thousand-on-many-machines.md) reach 0.3. The last section says what stands in the way.

## The question for a quiet machine of 32 cores

Does metropolis-4k's festival on real, one-way links run in real time, and if not, who holds each frame up? A shared machine cannot say, since a frame waits for the slowest of some hundreds of processes.

`python -m benchmarks.festival --mesh MESH --scenario FILE --probes FOLDER` measures it. The machine was a virtual AMD EPYC with 32 cores and 64 GB that ran nothing else. The weather is from seed 7702.
The city has 4,000 relays in 16 districts, and the scenario has 3,000 events a second.

## Before any change, at 741fd2e5

This is one run. A second, which was also profiled, ran at 0.69 in its worst 5 s.

| Phase | Took | Limit | Half done | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Launch | 29.2 s | About 15 s: 10 s of search as ordered, 4.3 s of air, and the imports | Relays attached at 9.5 s | 11.7 s | 12.7 s | It waits for the first plan, from 8.1 to 20.2 s. The first 4.3 s of air then run at half speed, since every sender thinks in every frame. |
| 61.2 s of air | 67.3 s, and 0.75 of real time in the worst 5 s | 10.5 s, at 5.5 cores of 32 | | | | See below. |
| A frame: the shards play | | 0.25 ms | 4.1 ms | 5.8 ms | 7.7 ms | No shard was last in more than 13% of frames. A shard waits 1.8 ms a frame for a core. |
| A frame: their relays have answered | | 1.4 ms | 9.5 ms | 13.8 ms | 16.8 ms | None was last in more than 10%. The 413 relays of a frame wake together, and each waits 0.9 ms for a core. |
| Audit | 194 s | 26 s on one core | | | | It is one process. The record lacked 69% of its frames, so a whole one would take longer. |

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
| Shards | 7.1 | 1.5 | 2.9 | 1.2 | 10 million receptions at 40 ns, and 18 µs to send each wake |
| Head-end and its watch | 2.0 | 0.1 | 0.3 | 1.7 | libvpx, as measured |
| Controllers | 1.5 | 0.1 | 0.4 | 0.6 | Three times what a follower must hear |
| Planners | 1.1 | 0.1 | 0.1 | | Nothing waits for them. |
| Conductor and page | 0.7 | 0.1 | 0.2 | 0.1 | 3,000 events at a guessed 30 µs |
| Hub | 0.3 | 0.2 | 0.3 | 0.1 | 50 messages a frame at 18 µs |
| Recorder | 0.3 | 0.1 | 0.1 | 0.2 | 3.3 million rows at a guessed 50 ns |
| Keepers, viewers' servers and etcd | 0.6 | 0.1 | 1.6 | 0.2 | A guess |
| All | 20.8 | 3.9 | | 5.5 | |

No process waited for a disk for as much as 0.05 s. Of the 67.3 s, the hub waited 43.1 s for shards, 5.6 s for the conductor and 0.4 s for the head-end. The processes held 29.7 GB, of which the relays had 23.2.
The lead changed hands 15 times while the run counted, though the scenario kills one leader. The worst-served rate was 1.89 Mbps.

`rough.py`'s city of 4,000 relays on masts, with seed 3, ran at 0.957 in its worst 5 s, on 20.9 cores and 30.8 GB.

## What was changed

The factor is over the worst 5 s, so 0.98 allows the air to fall only 0.1 s behind. Means matter less than single pauses.
The changes were measured together, and the machines differed by up to a half in speed. So the gains of single changes are from profiles or small runs, where they are given at all.

| Trouble | Change | What it gave |
|---|---|---|
| The city makes 3.3 million rows a second, and only 3 million might wait for the disk. | 4,000 may wait for each relay, and a save follows a second after the last one began. | No later record had a gap. A dead disk now holds about 0.5 GB at this size. |
| One step of a leader took longer than its followers' patience, and each successor had as much to do. | The state machine has a thread of its own. The loop carries the store's traffic, and repeats an overdue heartbeat for up to 1 s. | The slowest commit fell from 1,800 to 115 ms. A leader of old-town that was made to spin for 0.4 s kept the lead. One of five short runs still changed leader twice for no fault, which I did not trace. |
| The conductor made 25 system calls a frame, and 500 at once four times a second. After each it waited for the page's thread. | Scripted viewers go together, changes of loss are logged by the second, and the look at the children is spread out. | The hub waited for it for 5% of the time in place of 8%, before the last of these. |
| Each shard copied all of the city's edges twice a frame. | It ages only those that have changed. | That had been 4% of a shard's samples. |
| Some lines within the machine used TLS, since a port opened before the Unix socket beside it. | They open together. | Not measured alone. |
| An epoch wakes 1,600 relays in one frame. | In a city of eight districts or more, a late shard asks its relays up to two frames earlier, as a far one does. | 0.90 to 0.96 in 28 s on one machine, and 0.38 to 0.66 on a slow one, with one run each. The rate there was 2.08 without and 2.60 with, so no cost was shown. |
| A relay had 4 MB of copied pages, of which 0.5 MB was new. | The keeper forks eight at once and hashes their addresses beforehand. A relay trims its heap. | 4.9 to 4.4 MB at 900 relays for the first, and 5.0 to 4.6 after 40 s at 330 for the second. |

| Tried and dropped | Result |
|---|---|
| Relays at nice 8 | 0.85 against 0.90. Shards waited as long for cores. |
| Short time slices for the hub and shards | 0.66 against 0.90. Shards waited twice as long. |
| Filling the holes in the keeper's heap, for the fourth time | Nothing for Python's heap, and 0.05 to 0.3 MB for C's. |
| Forking without Python's handlers | 0.26 MB, which is not worth the risk. |
| A longer timer slack for the page's thread, so that it is slow to demand the interpreter | Lost in the noise of a shared machine. |
| Parquet's delta encoding | A third less CPU in the recorder, for files that are 17% larger. The recorder was not the limit. |

## After those changes, at ee1cf1bc

**Real time was not reached.** The two commits took turns on a virtual EPYC of an older kind (CPU family 25, where the first table's was 26), whose host was busy during all but the last run.
The later commit also has other work on the protocol, and an audit that follows the run. The earlier one's audit was switched off, so it has no rates, and both factors are the probes'. Every run is here.

| metropolis-4k's festival | 9b81f6f3 | ee1cf1bc |
|---|---|---|
| Core-seconds for which the host kept the machine waiting | 1,608, 661, 465 | 1,035, 1,679, 12, each with one of the runs below |
| 61.2 s of air took, s | 146, 110, 96 | 105, 95, 64 |
| The worst 5 s | 0.24, 0.39, 0.41 | 0.41, 0.37, 0.83 |
| The same by the audit | | 0.34, 0.35, 0.80 |
| Cores | 38.9, 32.8, 30.6 | 33.8, 32.6, 26.9 |
| Memory, GB | 29.0, 28.6, 27.2 | 25.3, 25.7, 25.8 |
| Gaps in the record | 9, 21, 25 | None |
| New leaders, of which the scenario asks for one | 6, 6, 6 | 1, 1, 6 |
| The slowest commit, ms | 2,200, 1,030, 1,340 | 274, 345, 243 |
| Worst-served Mbps, which count for nothing at these factors | | 2.78, 2.78, 2.69 |
| The longest starvation, s | | 1.26, 1.29, 1.46 |

No promise was broken at ee1cf1bc, and promise 4 was not shown. metropolis-2k on 16 cores ran at 0.39 and, once the host was quiet, 0.85, at 3.05 and 3.02 Mbps. The city of 4,000 on masts ran at 0.27 on the busy host, at 3.73 Mbps.
On the newer kind of machine, before the last few changes, the first 28 s ran at 0.90 for 4,000 relays, or 0.96 with the lead, and at 0.98 for 2,000 on 16 cores. Those are single runs, and were not audited.

The rest is from the last run, the only quiet one.

| Phase | Took | Limit | Half done | 90% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Launch | 31.2 s | About 15 s | Relays attached at 11.2 s | 12.1 s | 12.6 s | It waits for the first plan, from 10.6 to 24.3 s. |
| 61.2 s of air | 64.3 s | 10.5 s | | | | The hub waited 36.4 s for shards, 5.5 s for the conductor and 0.7 s for the head-end. |
| A frame: the shards play | | 0.25 ms | 4.8 ms | 6.6 ms | 8.1 ms | None was last in more than 9% of frames. A shard waits 1.9 ms a frame for a core. |
| A frame: their relays have answered, counted from the usual time of asking | | | -7.3 ms | -2.4 ms | 0.0 ms | They are asked earlier now, and seldom hold a frame up. |
| Audit, after the end | 40.8 s | | | | | It follows the run, and falls behind. |

| Single steps, in ms | Typical | Slowest 1% | Slowest |
|---|---|---|---|
| From one frame to the next | 9.1 | 36 | 329 |
| Playing a district | 3.4 | 9.1 | 37 |
| The conductor is behind by | 8.0 | 85 | 345 |
| A controller's loop is behind by | 2.9 | 38 | 145 |
| A repair | 185 | 475 | 624 |
| An improvement | 261 | 1,590 | 1,880 |
| A search | 1,070 | 2,520 | 2,720 |
| A commit | 102 | 211 | 243 |

| Cores for each second of air | Computing | In the kernel | Waiting for a core | Limit |
|---|---|---|---|---|
| Relays | 7.5 | 2.0 | 41.9 | 1.4 |
| Shards | 7.5 | 1.4 | 3.1 | 1.2 |
| Head-end and its watch | 2.2 | 0.1 | 0.4 | 1.7 |
| Controllers | 1.7 | 0.1 | 0.6 | 0.6 |
| Planners | 1.3 | 0.0 | 0.2 | |
| Conductor and page | 0.7 | 0.1 | 0.2 | 0.1 |
| Keepers and the audit | 0.6 | 0.1 | 0.7 | |
| Recorder | 0.6 | 0.1 | 0.1 | 0.2 |
| Hub | 0.4 | 0.2 | 0.2 | 0.1 |

Some process waited for a disk for 0.1 s.

Four things then seemed to stand in the way: the chain through the hub, the waits for the conductor, the cost of relays and shards, and a lead that changed hands for no fault.

## The second round

All runs are of real processes on the older kind of EPYC. Short runs had the first 24 or 32 s of the festival and no audit, and each figure is one run. The *host's wait* is the core-seconds for which the host kept the machine waiting.

| Trouble | Change | What it gave |
|---|---|---|
| The air waited for the conductor, for 5.5 s of 64. | [The hub is given the weather ahead of time](bugs/bug-T1460-the-air-waited-for-the-conductor.md), as one array for each frame. | It waited for 0 to 0.3 s of 25 to 33. |
| Those waits that were left came at the scenario's faults, or when the conductor was half a second behind. | A large city's page gives way at such times. | While it gave way only at faults, waits of up to 0.09 s were left, early in the run. The page has no process of its own, since it relies on objects that stay the same, and a copy of the city's losses would cost the conductor tens of milliseconds. |
| The meter read each process's PSS six times a run, which holds it up. | It does so only with `--pss`. | Lapses of 0.1 to 0.5 s had come at just those times. This was never the product's fault, and earlier factors were too low by it. |
| The lead changed hands up to nine times in 33 s. | [A leader that is behind still makes heartbeats, and followers bear more](bugs/bug-T1461-a-leader-that-was-behind-fell-silent.md). A review of links weighs only recent failures, which had been a quarter of the leader's work. | With the heartbeats and the review, five runs of eight had no such change. With the patience too, all eight had none, of which five had 4,000 relays. |
| Once in about 20 s a whole table is flooded. Each relay hears 45 chunks, of which 38 are for other wards, and in a simulation relays cost nine times as much for 20 frames. | Those chunks are turned away sooner, and kept pieces are ranked once. The orders are the same. | Under a profiler a chunk took 66 µs, then 47 after the ranking; in the flood, 57 and then 45. With the cheaper relay of the same day, two short runs lacked the lapse of 0.3 s that seven before them had had. |
| Shards waited for cores behind the relays. | The hub, the shards and the head-end run at nice -15, where they may. | See below. |

| Scheduling, at 4,000 relays | The factor in the worst 5 s, and the host's wait | The last shard has played after, ms |
|---|---|---|
| As it was | 0.84 at 51, 0.95 at 4, and in the last build 0.99 at 6 | 9.4, 6.8, 5.9 |
| Nice -15, which is kept | 0.93 at 8, 0.94 at 6, and in the last build 0.99 at 41 | 6.6, 6.6, 7.1 |
| Relays at nice 15 | 0.93 at 6 | 7.5 |
| Relays at `SCHED_IDLE` | 0.35 at 4. Their orders came 20 ms later. | 6.0 |
| The hub and shards at `SCHED_FIFO` | 0.91 at 7, and 0.90 at 8 with relays that may preempt | 5.3, 5.1 |
| Nice -15, with relays that may preempt | 0.94 at 9 | 7.1 |
| The air on 22 cores and the rest on 10 | 0.68 at 92, and 0.94 at 10 with nice -15 | 10.1, 7.0 |

So priority gained nothing on a quiet host, where one table's flood set the factor whatever was done. It is kept for the one run on a busy host, which is thin evidence.
[Borders that are two frames late](late-borders.md) take the hub's chain away, and cost 6% of the rate.

## Full runs

**Real time was still not reached in a full run.** These are all the full runs, audited and with probes, on the older kind of EPYC. All but the first are of b3e03f7a with the priority and the page's giving way. The first is of 9128a1cf with the cheaper review of links, and has neither.

| Run | The host's wait | The air took, s | Factor | Worst-served Mbps | Longest starvation, s | Promise 4 | Leaders for no fault | Cores | Memory, GB |
|---|---|---|---|---|---|---|---|---|---|
| metropolis-4k | 161 | 69.1 | 0.46 | 2.80 | 2.17 | Not shown | 0 | | 26.9 |
| The same | 159 | 64.0 | 0.76 | 2.70 | 1.04 | Not shown | 1 | 24.4 | 27.2 |
| The same | 83 | 61.3 | 0.90 | 2.78 | 3.89 | **Broken** | 0 | 23.5 | 27.0 |
| The same | 250 | 68.5 | 0.61 | 2.75 | 2.44 | Not shown | 0 | 25.5 | 26.8 |
| metropolis-2k on 16 cores | 1 | 60.8 | 0.966 | 3.03 | 1.12 | Kept | 0 | 12.7 | 13.8 |
| The same | 2 | 60.7 | 0.970 | 3.07 | 1.54 | Kept | 0 | 13.3 | 14.0 |
| 4,000 on masts | 221 | 66.6 | 0.61 | 3.72 | 1.37 | Not shown | 0 | 23.8 | 26.9 |

Each has 61.2 s of air. Memory is now what the whole machine lost, page tables and the meter included, so it cannot be set against the PSS above. No rate counts, since no factor is 0.98.
No full run of 4,000 had a quiet host. The only one with a quiet host and the last changes was short and unaudited, and ran at 0.989.

| Run, in the order above from the second | The hub waited for borders, s | For the head-end | For orders | For the conductor | Launch, s | Audit after the end, s |
|---|---|---|---|---|---|---|
| metropolis-4k | 23.6, 19.6, 30.7 | 6.9, 2.1, 2.1 | 1.3, 1.3, 1.4 | 0.1, 0.1, 0.1 | 39, 35, 37 | 49, 38, 45 |
| metropolis-2k | 4.5, 5.1 | 0, 0 | 3.5, 3.3 | 0, 0 | 25, 26 | 17, 15 |
| Masts | 27.0 | 7.0 | 1.2 | 0 | 28 | 37 |

## At 24be7714

These are three runs of metropolis-4k's festival on a virtual EPYC of 32 cores that ran nothing else. Their records were not kept.

| The host's wait | Factor | Worst-served Mbps | Base-only share, % | Longest starvation, s | Cores | Memory, GB |
|---|---|---|---|---|---|---|
| 1,240 | 0.80 | 2.50 | 0 | 3.95, which **breaks** promise 4 | 25.5 | 27.5 |
| 20 | 0.80 | 2.24 | 22.6 | 2.43 | 26.9 | 26.8 |
| 248 | 0.61 | 2.71 | 8.4 | 2.41 | 28.3 | 27.2 |

So a quiet host is not enough. I had put the earlier misses down to busy ones.

## Simulating

| `simulate` of the festival, with its audit, at 24be7714 | Three runs, s | Target |
|---|---|---|
| lantern-bay-real on 8 cores | 116 on a busy host, 56, 53 | 45 |
| metropolis-4k on 32 | 367 on a busy host, 200, 197 | 150 |

The profiles below are of CPU time, on a machine with a load of about 100.

| Core-seconds | lantern-bay-real, 65 s of air | metropolis-4k, 17 s of air |
|---|---|---|
| The main thread | 42 | 54 |
| Of which the imports, the scenario and the first plan | 8 | 13 |
| Three controllers and the head-end hear each fact | 9 | 19 |
| The rest of the controllers' steps | 6 | 6 |
| Pipes, and pickling plans for the planners | 7 | 5 |
| One district's process | 38, of which 23 are its physics | 11 |

At 900 relays each district's process is about as busy as the main thread, and they wait for each other in every frame. At 4,000 the main thread alone is the limit.

| Idea | Verdict |
|---|---|
| A district plays its frame while its helpers think | Not built. `note_naps` must come first, since hearing reads `wake_on`, so the records would change. |
| The followers share the leader's beliefs | Not built. It would save up to a third of the main thread at 4,000, but the simulation would no longer run each production controller. |
| `Links._weigh` leaves sooner, and a plan is pickled once | Not built. By the profile they are 6% and 3% of the main thread, which does not close a gap of a quarter. |

No speed-up came of this round.

## What stands in the way

1. **Bursts of wakes.** At 2,000 the air keeps time but for 20 to 50 frames now and then, in which half as many relays again wake and it loses up to 0.17 s. They are probably the floods of tables. In a short run under one core of the 16 was idle then, so only cheaper relays will help.
2. **Districts of unequal work.** On machines of their own, the shard of one district of metropolis-4k took 12 ms a frame where most took 6 to 7. Each frame waits for it.
3. **A host that takes time away.** Priority does not cure that, since each frame needs all 16 shards. [Late borders](late-borders.md) are the known answer to pauses, at a cost in rate.
4. **The head-end**, which is second in the hub's waits on a busy host. I did not trace whether that is its encoder.
5. **Two runs broke promise 4**, by starvations of 3.89 and 3.95 s. Their records were not kept, and the cause is not known. `python -m benchmarks.starved RECORD` now traces one in a few lines.
   [T1682](bugs/bug-T1682-repairs-lead-through-a-lost-district.md) is traced, but needs a lost district, which those runs did not have.
6. **A launch may call the rescue.** Relays far from a gateway say that they are dark from about 1.2 s on, and the leader answers with repair after repair. In one of two records from many machines a rescue followed, and the first 2.5 s that counted had only the base layer.
   That made a base-only share of 5%, so it explains only part of those above.
7. **One leader stood down for no fault**, in one of nine runs of 4,000. It was on a busy host, and was not traced. It did not recur in two runs on many machines.
8. **Memory** is 3 GB over the target of 24.
