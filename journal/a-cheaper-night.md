# A cheaper night, and more cores for one

## The problem

A simulated night's CPU limits every comparison, and `simulate` used only one core for each district. All figures are single runs on a shared virtual AMD EPYC whose other cores were full, so they vary by a fifth.

| CPU seconds on one core at 3d0bffe1, without the audit | Rough night 3, of 500 relays | lantern-bay-real's festival | That festival's floor |
|---|---|---|---|
| Relays | 17.4 | 41.6 | 18: 560,000 wakes at the 33 µs of a warm one |
| Radios and air | 19.5 | 48.8 | 5: about 128 million receptions at 40 ns |
| Planner, with the first plan | 15.3 | 29.5 | |
| Controllers and head-end | 8.0 | 19.5 | |
| Record, with its thread | About 7 | About 13 | 2.5: encoding 39 million rows once |
| Scenario, the loop and the start | About 8 | About 12 | |
| All | 75 | 165 | |

No line of Python takes over 2%. A relay's samples fall on the first touch of each object, since a frame's inboxes push everything else out of the cache. In `play`, a third of the samples fall on three loads.

## Total CPU

| Change, by itself | Gain | Kept? |
|---|---|---|
| The compiled relay's objects stay off the collector's list, and a record keeps two pieces without a list | Relays take 5 to 6% less in each of the four pairs below | Yes |
| A simulation saves every 5 s, or when many rows wait. Each save wrote the unfinished files again. | Most of the rest of those pairs' gain. By the rates, a row is encoded about 1.3 to 1.6 times, not 2.3 to 3.5. | Yes |
| The relay is compiled for a comparison of small cities too. It was used if it was there, but nothing made it again after an edit. | A plain wake took 279 µs and a compiled one 58, by an earlier trial | Yes |
| Reading the radios' arrays in order before each frame, with variants drawn frame by frame | 2,641 to 2,505 ns a packet in the festival, and 5,606 to 5,100 in the night. That is under 2% of either. | No |
| Huge pages for `malloc`, and for Python's objects too | 37.7 and 36.9 s, against 35.3 | No |
| Debian's optimised Python | Relays 8.4 s and the planner 8.6, against 7.9 and 7.9 | No |
| Parquet's byte-stream split, or deltas, in place of dictionaries | 77 or 69 ns a row of `sent`, not 105. Older readers lack the first, and the second is a quarter larger. | No |
| One shared tuple for each way, as the key of a controller's tables | About a tenth of hearing facts, which is 1% of the festival | No |

Runs on two different cores misled me: the same changes came out 14% better in a rough night and 3% worse in the festival. So each of these pairs shared one core, and `play`, which did not change, agrees within 2%.

| CPU seconds, without the audit | Before | After |
|---|---|---|
| 20 s of the festival, twice | 65.9, 62.0 | 62.5, 58.8 |
| Rough night 3 | 74.8 | 69.4 |
| 40 s of rough night 4 | 85.8 | 81.2 |

The trials of huge pages and Debian's Python were on different cores, so they rule out only large gains.

I had expected prefetching to be the cure, since the samples looked like misses. They probably hide mispredicted branches: one reception in five is lost at random. Passes without branches over a packet's hearers were not tried.

## More cores

A group's relays now think in several processes, and their inboxes go there through shared memory. Playing a district twice for two groups was possible already, but repeats the radios, which are over half of the work.

A busy machine cannot show wall time. So each process kept a clock of its own CPU time, which a message moved on to its sender's time plus 80 µs. That gives the critical path, though nine processes on four cores make each step dearer.

| Critical path in seconds, without the audit | Until counting starts | Then, for each frame | In all |
|---|---|---|---|
| 12 s of lantern-bay-real, a process for each district | 11.9 | 7.4 ms | 22.4 |
| The same with three for each | 12.3 | 6.4 ms | 21.4 |
| Its whole festival, with three for each | 12.8 | 7.0 ms | 56.2 |
| 12 s of metropolis-4k on one-way real links, with 16 groups | 25.3 | About 15 ms | 47.5, or about 120 for the whole festival |

The main thread is now the limit: it took 40.6 of the festival's 56.2 s, and 44.8 of the large city's 47.5. Over a third of its frame is three controllers and the head-end each hearing the same facts. The first plan takes 4 and 9 s.

- Letting the radios play while the relays think left the main thread's waits as they were, at 2.1 ms a frame. It also changes the record, since a radio would learn a frame later that its relay wants tables.
- A process for each controller was not built. Plans would cross a pipe at every job and commit, and controllers compare them by identity.
