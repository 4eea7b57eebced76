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

With [fewer wakes](cheaper-relays.md) too, the shards took 3.8 to 4.1 cores in runs that kept time. The aim was half of 5.9, and it was missed.

A negative index now reads past its array, where it had read from the end. A build that trapped on one ran three swarms, a replay and the radios' tests, and never trapped. The codec, which reads strangers' bytes, is compiled as before.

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
