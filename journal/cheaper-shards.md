# Cheaper shards, on cores of their own

## The problem

metropolis-4k is to keep real time on 16 cores. Its 16 shards took 5.9 of them, and every frame waited for the last.

All figures are from a virtual Xeon of 32 cores, on which other work took 2 to 8 of the cores that a run was given. The same code's CPU time varied by a quarter from one minute to the next. So variants were compared in two ways:

- **Replays.** One district of a simulated festival was played from a tape, with 24 wakes, 593 packets and 1,404 losses a frame. The variants shared one core, and each checked a digest of the inboxes and the rows.
- **Phases.** One real run of the festival, less its faults, changed its scheduling every 2 s. A phase that follows a slow one catches up, so its factor can exceed 1.

## Where a shard's frame went

`perf` has only a clock here. At 4cc6ae3e it gave this, for 3.7 ms:

| Part | Share |
|---|---|
| Compiled code, of which `play` is three quarters | 41% |
| The interpreter | 23% |
| The kernel, which mostly sends 0.8 MB of inboxes | 17% |
| Copies and `malloc` | 9% |
| numpy, numba's dispatch, and the clocks' draws | 9% |

Two leads were wrong. **The districts' work is nearly equal:** in replays `play` took 0.83 to 0.99 ms in all sixteen, so they are still cut by count.
And **`play` does not wait for memory much:** emptying the core's own cache before each frame made no difference that showed. With line numbers from LLVM, no line has over 4% but the prefetches.

## Less CPU

The records are the same after all of these, in the 22 runs of `benchmarks.same_records`.

| Change, by itself | Gain in a replay |
|---|---|
| The radios are compiled with no test for a negative index (`native_unsigned`) | `play` takes 934 µs, not 1,050. A cold compilation takes about 6% longer. |
| A radio keeps bounds on its facts' ranks and dates, and so skips most searches of them. The fields that hearing needs share its first cache lines. | 1,152, not 1,279, in a district that carries many facts |
| Requests for lacking packets are read and written a byte at a time, not a bit | 1,175, not 1,279 |
| A district lists each sender's hearers once, fetches their links two slots ahead, and walks its rivals' slots in order. This variant had the moved fields too. | 1,225, not 1,279 |
| All four | 1,045, not 1,279, so they overlap |
| One compiled call takes the borders in, and one gives them out | 117 µs, not 169 |
| A shard sleeps until the next frame, unless somebody waits for its relays' answers. It had looked for them every millisecond. | Not measured alone |
| Changes of loss, the oscillators and the horizon are noted in compiled loops | Not measured alone. They had 2% of the samples. |

With two fifths fewer wakes too, which was other work, the shards took 3.8 to 4.1 cores in runs that kept time, and up to 5.4 while all 32 cores were busy. The aim was half of 5.9, and it was missed.

A negative index now reads past its array, where it had read from the end. A build that trapped on one ran three swarms, a replay and 307 tests of the radios and the air, and never trapped. The codec, which reads strangers' bytes, is compiled as before.

| Tried and dropped | Result |
|---|---|
| No test for division by zero | 925 µs against 934 |
| No vectorising of loops | 932 against 925 |
| Parquet without dictionaries, column by column | A row of `sent` takes 98 ns against 122 and one of `lost` 41 against 59, for files that are a tenth larger. That is under 0.1 core. |
| Inboxes in shared memory | Not built. The kernel's copy and its pages are about 5% of a shard, and each relay would need a cold buffer of its own. |
| Relays that map the district's video | Not built. A relay could then read what it had not heard. |

## Less waiting

A shard played its frame in 2.2 ms of CPU, but the last had played only after 9 ms. With no core idle, the kernel woke two shards on one core, and they took turns there.

These are the means of five phases each, with about 13 cores free. The second half is another run, in which about 12 were.

| Shards | Scheduling | Factor | Furthest behind, ms | The last has played after, ms | Shards' cores |
|---|---|---|---|---|---|
| 16 | As it was, at nice -15 | 0.905 | 259 | 9.3 | 4.0 |
| 16 | **No two share a core** | 1.007 | 81 | 7.0 | 4.1 |
| 16 | That, at a real-time priority | 1.038 | 126 | 2.6 | 4.1 |
| 16 | That, with open rounds | 0.987 | 151 | 2.7 | 4.5 |
| 8 | As it was | 0.831 | 397 | 11.1 | 3.5 |
| 8 | No two share a core | 0.915 | 202 | 9.6 | 3.3 |
| 8 | That, at a real-time priority | 0.975 | 188 | 3.6 | 3.4 |
| 8 | That, with open rounds | 1.013 | 143 | 3.8 | 3.6 |

**Keeping the shards apart is in the product.** It won all ten pairs, and needs no privilege. The rest is [a patch](paths/open-rounds-and-real-time-shards.patch).

- A real-time priority only moves the wait from the borders to the relays' orders. The air also waited for the head-end, whose encoder got up to a fifth less CPU.
- With *open rounds* a shard asks its other relays for the next frame while one still thinks. I had taken a round's slowest relay for the limit. It lost in one run and won in the other.
- Eight shards save 0.7 cores, since each follows the whole city's orders and clocks. But two districts in a row leave a frame no slack, unless they have the real-time priority.

### Who goes first

The hub, the shards, the head-end and the controllers all had nice -15, and together they fill half of the machine. The conductor and the recorder had the relays' priority.
In one crowded run the air waited 2 s for those two, and the record lacked 3,800 of its 6,100 frames, presumably because the thread that saves it got too little CPU.

These are the means of six phases each, with about 13 cores free and work for 14.

| Nice | Factor | The last has played after, ms | The conductor is behind by, at the 90th percentile, ms | The head-end's cores |
|---|---|---|---|---|
| As it was | 0.896 | 8.7 | 291 | 1.50 |
| The hub and the shards at -20 | 0.932 | 6.8 | 244 | 1.41 |
| The conductor's main thread and the recorder at -7 | 0.877 | 8.5 | 122 | 1.45 |
| **Both** | 0.885 | 7.3 | 101 | 1.35 |

The first won all six pairs. The second costs 2 to 5% of the pace while the machine is full, since those two then do their work in place of falling behind.
It is kept, because the air stands still at each of a scenario's faults until the conductor has caught up, and because a gap voids a record. These phases had no faults, and did not show either gain.

## The whole festival

This is one run with all of these changes, on 18 cores that other work shared. It got 11.2 of them, so it does not say whether 16 quiet ones keep time.

| | At 4cc6ae3e, 24 s on 24 shared cores | Now, 60 s |
|---|---|---|
| All cores, for each second of air | 18.4 | 12.5 |
| The shards' | 5.9 | 3.9 |
| A district's frame takes, ms of CPU | 2.2 | 1.4 |
| The shards have played, ms: half, 90%, last | 4.5, 7.6, 9.6 | 2.7, 4.3, 6.1 |
| The factor in the worst 5 s | 0.88 | 0.76 |

The record was whole, and the worst-served rate was 2.77 Mbps. The hub waited 28 s for relays' orders and 18 s for borders. The encoder lost 3.5 pictures a second, where it had lost 1.7, and the shards' higher priority may be part of the cause.

`simulate` of 8 s of lantern-bay took 23.4 s of CPU in both of two runs with the changes to the radios, and 23.8 and 23.9 without them.

## Many machines

A shard now takes about 2.5 ms a frame on one machine, and the hub 3 to 4. No cluster was used, and of [the four things that each exceed a frame there](four-thousand-on-many-machines.md) none is shown to be cured.

| Part | Now |
|---|---|
| The recorder's copy | In a replay with six threads, 16 districts took 14.2 ms a frame and 30 ms of CPU, against 15.6 and 34. Without the lock that makes threads take turns outside `play` it took 17.0. These are single runs. |
| The hub's work | A batch is packed with zstd in 149 µs, where zlib took 655, and each shard unpacks it in 81 in place of 279. |
| The borders' trip | Unchanged. The recorder now unpacks them in its threads, which was not measured. |
| The heaviest shard | A fifth less in `play`. |

## Do the tests fail?

The tests of this work and of [D2563](bugs/bug-D2563-a-faster-air-outran-its-recorder.md) had never been seen to fail, so eleven faults were planted, one at a time. Nine were caught: files encoded in turn or with the wrong content, three of a shard's naps, answers left unread, and three of the cores and priorities.
Two were not. A shard could sleep while a relay's line was too full for its inbox, and in a city of one district. tests/air/test_shards_wakes.py now catches both.

## What stands in the way

- **A district's frame is flat.** `play` has about 140 ns for each reception, against a limit of 40, and no part of it stands out.
- **Python that runs once a frame is cold.** It took 0.7 ms of a shard's frame, spread over hundreds of lines.
- **Every relay is handed all of its video,** which is 13 MB a frame in the city, and is copied three times.
- **The recorder's copy** would need one compiled call for each district, with its own sort, so that its threads do not queue for the interpreter. That was not built.
