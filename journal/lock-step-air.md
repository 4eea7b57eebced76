# Running 900 relay processes in lock-step

## The problem

A frame is 10 ms. In it the air must play the physics, hand every relay that is due its inbox, and have the
answers back. A seed prototype had managed 23 frames a second with one air process, so the air is sharded from
the start: a hub joins the shards' batches and broadcasts them, and every shard repeats the same physics but
holds only its own relays' sockets. Faults travel in the same broadcast, so no replica can disagree about the
frame in which they hold. A further replica with no relays writes the record.

The first whole run of lantern-bay was correct, and ran at about a quarter of real time in 6.0 GB.

All figures here come from a 32-core virtual machine that other work kept 25 to 90% busy. The same run cost
between 8 and 18 cores depending on the minute, so only large differences mean anything.

## Where the time went

I guessed sockets and the shards. `perf` said otherwise: 74% of a relay's time was in the interpreter and 13% in
the kernel. To get away from the noise I saved the inboxes of 113 relays and replayed them:

| the same steps, replayed | µs a step |
|---|---|
| all relays in one process | 64 |
| a process each, doing nothing | 41 (20 on one core) |
| a process each | 240 to 300 |
| with the collector off | 264 |
| with the parent's heap holes filled before the fork, so that a child's objects lie together | 214 to 250 |
| pinned to cores | 210 to 274 |
| pinned, with `SCHED_BATCH` | 196 to 207 |
| pinned, with heaps collapsed to huge pages | 157 on one core, 215 to 242 on four; 12 to 37 MB a relay |

A step costs four times more in a process of its own. The likely cause is cold caches: reference counts make each
process copy the pages of the code objects that it runs, so 900 relays share almost nothing that is hot. The
machine had no hardware counters to confirm that. No setting came near the factor of two that 12 cores needed, and
pinning the real run halved its speed, since a pinned relay cannot step around a busy core and the frame waits
for its slowest relay. `SCHED_BATCH` could not be told from noise in the real run. None was kept.

So the cure had to be fewer wakes, which is the protocol's business: an order may now stand for several frames.
That took wakes from 450 a frame to 185, with 300 in a burst of asks and 450 for a second at boot.

Shards trade latency for cores, since each repeats 1.3 to 1.9 ms of physics. With 5, 8 and 12 of them a shard's
frame took 9.3, 7.2 and 7.2 ms, and the shards together 2.6, 3.2 and 4.2 cores. The default is one for each 125
relays.

## Memory

A relay's private memory is nearly all copied pages of its parent's heap, not its own data.

| change | lantern-bay, PSS |
|---|---|
| first run | 5.95 GB: relays 4.45, shards 0.66 |
| a relay dials its radio without starting an event loop, which touched 1 MB | relays 3.88 |
| shards and recorder are forked after one warm-up of the compiled physics | shards 0.32; 5.0 GB in all |

For the same reason a relay runs a bare `epoll` loop until its first viewer connects, and the relays' keepers are forked
before the launcher imports numba, pyarrow or the web server.

The controllers' keepers are forked after one warm-up of the planner, instead of each loading it. At 300 relays on 6 cores that took PSS from 2.40
to 2.20 GB, and from 3.0 to 2.65 GB in a run that compiles. That first launch is longer, 26 s against 18, since the air now compiles after the planner;
on 2 cores both take 24 s. Filling the holes in the relays' keeper's heap, so that a relay's own objects would land on fresh pages, saved nothing.

The conductor's PSS grows through a long scenario, which looked like a leak. Over 12 minutes of a festival with 352,000 events its
anonymous memory stayed between 241.7 and 242.2 MB while its private share rose 2.4 MB a minute; with no events, 0.2 MB. The scenario is loaded
before the forks, and playing an event touches its reference counts, which copies its page. The scenario's size bounds it.

## Who waits for whom

The air waits for a running head-end (5 frames ahead at most), so a slow encoder slows the run and starves nobody.
It waits for no controller, since a slow controller is a fault that the protocol must bear.

One deadlock came from this. On `resume` the hub was told at once that the head-end was live, and waited for it,
while the conductor waited for the next frame before sending SIGCONT. The stall timer broke it after 6 s and wrote a
false `pause`, which is how a test found it. "Not live" now holds at once, and "live" only from the next frame.

## Events that came late

The outside checker twice saw scripted events played 0.3 s late, at a real-time factor of 0.99. The air could run 50 frames ahead of
the conductor, and something had stalled it. I suspected the record's writes, beside etcd's syncs. Timing every callback of its loop
in two replays of that city showed one stall in each, and both were full collections: 105 ms, and 163 ms in a run that had just
compiled. The collector was walking 176,000 objects, nearly all the libraries'. They are now frozen before the air starts.

That removes one cause, not the possibility. So the conductor now names the last frame that may begin.

| Option | Result |
|---|---|
| Send events to the hub ahead of time | Not built. `busiest` and `leader` are resolved when the event fires, and the signal still needs the conductor, so the record would be on time and the fault late. |
| Always stay within 5 frames of the conductor | Not built. A busy operator's page would slow a run that has no events at all. |
| Stop 50 ms past the next event, or past a fault not yet signalled; otherwise 0.5 s ahead | Kept. In 30 s of a 900-relay festival with 10,400 events it never held the air. |

## Where the slack went

The factor was 0.97 to 0.998 on free machines, and I expected hiccups: the collector, Parquet flushes, keyframes. I logged
every frame's stages in the hub and the shards, on 18 cores of the Xeon. The hub never waited for the head-end, the recorder
or the conductor (0.08 ms at most), and no frame of the counted span took over 22 ms. Instead the *mean* frame took 9.75 ms:
about 3.7 in the hub, the physics and the batch, when most cores are idle, and the rest in 195 wakes of 400 µs. The slowest
frames were bursts of up to 410 wakes at each new epoch. The machine's own speed also varied by half from minute to minute,
with what ran on its other cores.

| Option | Result |
|---|---|
| A frame of slack for every order | Not built. A stamp would take two frames a hop, so the lease, and every repair, would be some 40 frames longer. |
| A frame of slack for relays without stream slots (`DOZE`) | Kept. They are 70 of the wakes, no stamp waits for them, and they now run during the idle 3.7 ms. Their alerts and requests are a frame staler. |
| The shard waits for answers in `epoll`, not in the event loop | Kept, with the above. |
| Physics that skips what no owned relay or forwarder needs | Kept: 1.76 to 1.21 ms with cold caches, with the same output. Forcing numba to inline gained nothing. |
| `SCHED_BATCH` or niceness for relays, short slices for shards, `SCHED_IDLE` for the planner | Switched every 0.4 s within one run: 9.65 to 10.5 ms against 9.83. None kept. |
| 5 shards, not 8 | 0.8 cores fewer and 8% slower. |

[Relays' own costs](relay-cpu.md) fell in the same commit (2580207). Run side by side on the same 18 cores, so that noise fell on
both, the old code reached 0.37 of real time at 17.7 cores and the new 0.53 at 14.1.

## What is left

The run now keeps about 85% of its cores busy when it is short of them, so only less work can help. With other work on the
Xeon's remaining 14 cores a wake took 510 µs, the city needed 15 to 16 cores, and 18 gave 0.84 to 0.95. A frame still takes a
round trip to every shard, which is what limits runs across machines.
