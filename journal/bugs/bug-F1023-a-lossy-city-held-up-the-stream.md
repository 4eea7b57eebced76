# F1023: a large lossy city held up the stream (partly open)

**Found by** runs of metropolis-2k and metropolis-4k on real, one-way links.

**Cause.** Each poor link that failed or returned made the leader search the whole city several times. It filled its core, and the store's traffic passes through its loop.
The head-end then missed its heartbeats, and ran the same searches on the thread that sends video.

**Fix.** [Paths are kept up to date, and a large city's head-end keeps watch in another process](../paths-kept-up-to-date.md). [A controller steps on a thread of its own, and more of a large city's rows may wait for the disk](../where-the-time-went-in-0.5.0.md).

[The shards are cheaper and keep to different cores, and the recorder goes before the relays](../cheaper-shards.md). tests/air/test_shards_wakes.py and test_priority.py hold those changes.

**Tests.** tests/controller/test_paths.py checks the paths against a plain search, and that a watcher makes none. tests/head_end/test_watch_process.py kills and stops the process.
tests/controller/test_step_thread.py holds a step up, and tests/record/test_record.py gives the writer a second of a large city's rows.

**Cost.** A head-end of 250 relays or more has one more process, and its own alarm comes a frame later.

**The relays' share.** They took a third of the cores and three quarters of the memory. [Long naps](../long-naps.md) halve their wakes and remove each epoch's two bursts, and [a leaner fork](../a-relays-memory.md) saves memory.
tests/relay/test_wakes.py counts the wakes, and tests/system/test_bare_fork.py and test_garbage.py hold the fork and the heap.

**Still open.** 4,000 such relays do not keep real time, [on one machine](../where-the-time-went-in-0.5.0.md) or [on many](../four-thousand-on-many-machines.md).
tests/air/test_cost_of_far_districts.py counts the first limit on many machines against a frame, as a strict expected failure. No test holds the pace on one machine, since only a timing could.
