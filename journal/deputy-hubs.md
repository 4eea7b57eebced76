# A show that outlives the air's machine

A killed hub was [replaced on its own machine](hub-takeover.md). The loss of that machine ended the run, and every viewer was dark for 10 to 14 s after its command was back.

| Option | Verdict |
|---|---|
| Lockstep among the shards, with no hub | Not built. It saves half a round trip a frame, but every shard then seals and sends to every other. They must still agree on the last frame of one that dies, and somebody must tick the head-ends. That agreement is an election, which is most of the design below. |
| A standby that is sent every frame | It doubles the hub's work, and outlives one loss only. |
| A whole second conductor, with a record of its own | Not built. A relay machine has no folder for it, and no CPU for the page's sums. |
| **A hub in waiting on each of four relay machines, elected by most shards, head-ends and controllers** | Chosen. It is the same `Hub`, and 30 lines stand in for the conductor. Until it is needed it costs ten small messages a second for each voter. |

The log in shared memory is gone, since it could not move. Each replica keeps its own last frames, and those that are ahead recount them. So one takeover serves a killed hub, a deputy, and the air's command when it comes back.

## Decisions

**Who votes.** Shards alone would let one relay machine that is cut off elect itself. Controllers alone would stop the air whenever a scenario kills two.
A hub that is left with a minority plays on, since it cannot tell that from the others' death. No node is in two airs, and a shard that returns waits until the frame has passed its own.

**When.** Beats come from the hub's own loop, since the kernel of a frozen process still acknowledges. They may fail for 0.7 s, not the 0.3 s that a shard gets: a needless takeover ends a record.

**The record.** Going on in the same one would need the deputy's decisions replayed, and cannot work on an empty machine. So the next is judged like a capped one from `joined_at`, and a deposed one like a killed one up to `left_at`.
A new conductor undoes the old one's cuts and losses, so nothing of the scenario has to be replicated.

## What went wrong

**A collision after a join.** The new conductor restarted a dead relay. The deputy booted its radio, the shard repeated its last words to the next hub, and the conductor booted it again. That stepped the clock under a running relay by 1.7 ms.
Each conductor had kept its own note of who had booted. The air now keeps it, in its snapshots too.

**Newcomers were refused for 3.4 s after a cut had healed.** The returning conductor told every front port that all relay machines were away, and that stood until its successor spoke. A front port now forgets who is down when the conductor is gone, or does not see its machine.

**A deputy was elected before frame 0,** by shards that had started before the air's machine. Nobody votes now until the air has begun.

## The hub's own work

Sixty frames of a simulated metropolis-2k had a batch of 116 kB and borders of 358 kB, or 42 and 71 deflated. With eight far shards the hub spent 1.15 ms a frame inflating borders, 2.66 deflating them again, 1.54 deflating the batch and 0.32 sealing.
It now joins the borders as they come, still deflated, which saves the first two. A deputy deflates the batch while it waits for them. Each step was timed alone, and no whole run of that size. That hid [S1](bugs/bug-S1-borders-never-packed.md): nothing switched the deflating on.

## Figures

`benchmarks/lost_machines.py`, once: 12 relays on four of seven network namespaces, on three cores of a host that stole a third of its CPU. The air ran at 0.24 to 0.66 of real time in its worst 5 s, so these are no timing results.

| Step, in this order | Longest freeze, s |
|---|---|
| No fault | 0.50 |
| A relay machine loses power | 0.41 |
| The air's machine loses power | 1.09 |
| The deputy's machine is frozen | 1.02 |
| It thaws | 0.49 |
| The air's command starts and joins | 1.41 |
| The air's machine is cut off | 1.42 |
| It comes back, and joins | 0.95 |

Six connections were made again in that run, which had the refusals above. In a second, with four districts on five machines, the longest freeze was 1.38 s (0.81 with no fault), nobody reconnected, and the slowest newcomer took 1.29 s.

## Real time under a deputy

On 21 machines a frame took 12.5 ms. The guess was the round trip alone.

A scratch rig replayed 200 simulated frames of metropolis-2k on fair links through a real hub and sixteen real replicas on loopback. Each slept for its district's measured physics, and for a round trip of 3 ms. The variants ran in turn, three times, on a busy machine.

| Change, with those above it | A frame, ms | The hub's CPU, ms |
|---|---|---|
| None: borders of 358 kB, twice in and twice out | 8.6 to 9.0 | 6.8 to 7.7 |
| Borders are packed, to 62 kB | 8.3 to 8.7 | 5.0 to 5.5 |
| A frame goes first to the shard of each district whose borders came first | 7.4 to 7.9 | 4.6 to 5.5 |

When the host took a sixth of the CPU, the first two both took 10 ms. So the rig shows a full hub and a long loop, but not all of the 12.5 ms. Loopback carries a byte almost for nothing.

| A frame's borders | kB | ms to pack |
|---|---|---|
| zlib, as had been meant | 79 | 4.6 |
| **zstd** | 62 | 1.6 |
| lz4 | 105 | 0.6 |

**The copy.** Only a copy of every district beside the deputy takes the round trip out of the loop. It is a process of its own that rests until the takeover, and then joins from the shards' snapshots as a new recorder does.
The first word on a district counts, so the copy races the shards. The hub waits for it only where no shard plays a district, and lets it go if it falls 2 s behind.

A copy that always ran would be ready at once, but costs two cores on each of four machines. Sending the batch ahead of the borders was not built: it is 14 kB in steady frames, and 42 only at launch.

| Change | Before | After |
|---|---|---|
| Only the first donor sends the video: the snapshots of eight districts | About 40 MB | 7.3 MB |
| zstd for a snapshot, in its shard's own loop | 245 ms | 19 ms |
| Four threads overlap only in the physics: a frame of the copy, or of the recorder | 10.8 ms, and 22 of CPU | 8.3 ms, and 18 |
| Each thread also unpacks and packs its own borders (not kept) | 8.3 ms | 8.7 ms |

One thread takes 13.8 ms. I had expected four to take a quarter of that, but each short native call gave the interpreter away, and waking a thread on another virtual core is slow.

## The rules in 0.5.0

Up to four relay machines each keep a *deputy* hub. When most machines have not heard their hub for 0.7 s, a deputy goes on from the same frame, unless the hub still serves every shard and head-end.
If a head-end is among them, controllers need not be counted. A deputy also goes on, a second later, if it reaches a head-end and the hub reaches none.
No deputy takes the air from a hub that has a head-end, or that and most shards, unless it reaches as much itself.
If overloaded deputies hand the air back and forth, the 0.7 s doubles each time, up to 10 s, until one has kept up for 3 s.
The same follows within 2 s if only the air's command is stopped or hangs. Viewers stay connected, and newcomers can use any relay machine's front port.

Meanwhile there is no record, operator's page or scenario, but failures are still healed. Each deputy reads the store and keeps the standing orders, so a machine that reboots comes back, even with an empty disk,
and an `apply` that was confirmed is carried out. One that was still under way is taken back.

Start the air's command again, on the same machine or an empty one at its address. However soon it is back, and however late its link, it joins the show with a new record, once it reaches a head-end and half of the show's machines. Ordered faults,
scripted viewers and a chosen source are undone, and standing orders stay. If the store has no majority, it has the mesh and the plan from a deputy. With `--scenario`, or another mesh or delay, it launches the city anew.

If the network splits, each side that has a hub plays an air of its own, and the newest hub's goes on afterwards. The relays of the other side bring their clocks with them, and stay silent until their leases have ended.
No node's time goes back: if one is over 1 s ahead, the air leaps to its frame. Viewers then see a jump, and a record ends there.
A shard's command holds its relays' clocks. So if it runs apart from them and is started again, they restart too.
