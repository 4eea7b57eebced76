# Where the time goes

**On a quiet Xeon of 32 cores, 4,000 lossy relays kept real time in the one run made, and 400 gateways came within 0.01 of it in three. On a slower EPYC the gateways did not, and 4,000 relays do not on 16 cores.**
[The same for 0.5.0](where-the-time-went-in-0.5.0.md) says how the limits were counted.

`python -m benchmarks.festival --mesh MESH --scenario FILE --probes FOLDER` measures it, as root. The *factor* is the air's pace in its worst 5 s. Cores are for each second of air. Both machines are virtual.
*4,000 relays* is metropolis-4k's festival on real, one-way links. *400 gateways* is metropolis-2k on such links with so many more gateways and five controllers. It loses its leader and 100 roofs, which return one by one.

## Against the targets

These are all the quiet runs of the final code, on the Xeon. Nothing was tuned to their seeds, but for the recorder's cure below.

| Run | Target | Measured | Met? |
|---|---|---|---|
| 400 gateways, seed 8016, three runs | A factor of 0.98 | 0.989, 0.972, 0.979 | In one of three |
| | No loss of majority | None | Yes |
| | Commits within 200 ms at p99 | 123, 141, 205 | In two of three |
| | Under 2% on the base layer | 0.19, 0.20, 0.18%, with every promise kept | Yes |
| 4,000 relays on 32 cores, seed 8015, one run | 0.98 | 0.994, at 2.89 Mbps, with every promise kept | Yes |
| The same with 72 gateways, 1,600 viewers' events a second, and 250 roofs that die and trickle back; seed 8017, one run | 0.98 | 0.983, at 2.10 Mbps. A starvation of 3.25 s **broke** promise 4 ([F2055](bugs/bug-F2055-large-lossy-cities-starve.md)). | The pace only |
| 4,000 relays on 16 cores, seed 8015, one run | 0.98 in three of three, 24 GB, 2.8 Mbps | 0.924, 25.8 GB, 2.80 Mbps. Every promise was kept, but the encoder lost 6 pictures a second. | No |
| 100,000 viewers on many machines | 0.98 | Not run. In a replay the recorder's copy alone takes 14 ms a frame, so a cluster would only have shown that. | No |
| lantern-bay on real links and 16 cores, seed 8018, one run | No slower | 1.000, on 6.5 cores, at 2.85 Mbps | Yes |

## In turn with 0.5.0

Each pair took turns on an EPYC of 32 cores that ran nothing else. Every run is here. The later side of each pair lacks some of the final changes.

| City and cores | Commit | Factor | Worst-served Mbps | Cores | Longest starvation, s |
|---|---|---|---|---|---|
| 4,000 relays on 32, seed 7702 | 44872c2e | 0.87, 0.90, 0.75 | 2.84, 2.85, 2.73 | 24.6, 25.4, 25.3 | 1.12, **3.67**, 1.16 |
| | 4cc6ae3e, before this work | 0.95, 0.85, 0.71 | 2.51, 2.81, 2.87 | 25.4, 25.2, 26.3 | 1.33, 1.44, **3.27** |
| 400 gateways on 32, seed 8011 | 44872c2e | 0.03, 0.09, 0.09 | 1.60, 1.08, 1.25 | 152, 226, 247 | 1.66, 1.55, 2.08 |
| | 149aefdf, halfway | 0.50, 0.59, 0.55 | 3.01, 2.87, 2.98 | 28, 26, 33 | 2.99, 2.82, **3.68** |
| The same, seed 8013 | 149aefdf | 0.43, 0.45, 0.50 | 2.99, 2.85, 2.82 | 26 to 31 | 1.77, 2.58, **3.19** |
| | a14e0fce, nearly final | 0.76, 0.67, 0.66 | 3.38, 3.48, 3.36 | 19 to 20 | 1.59, 1.75, 2.16 |
| 4,000 relays on 16, seed 8012 | 44872c2e | 0.61, 0.57, 0.57 | 2.83, 2.64, 2.83 | 20.5, 20.0, 22.7 | 1.22, 2.21, 2.94 |
| | 054c19dc, two thirds of the way | 0.65, 0.74, 0.64 | 2.69, 2.82, 2.54 | 17.8, and twice unmetered | 1.54, 1.25, 1.24 |
| The same, seed 8014 | 44872c2e | 0.63, 0.55, 0.25 on a busy host | 2.78, 2.40, 2.74 | 20.9, 20.2, 29.1 | 1.68, **5.88**, 1.07 |
| | 02f264c5, with the recorder's cure | 0.81, 0.20 on a busy host, 0.72 | 2.62, 2.85, 2.83 | 16.0, unmetered, 16.1 | 1.18, 1.26, 1.25 |

With 400 gateways 0.5.0 spent half of the time on the base layer, and kept losing its majority. The first run of 149aefdf on seed 8011 broke promise 4 too, by an outage of 3.09 s.
Two runs of 054c19dc showed no promise at all, which led to [the recorder's cure](bugs/bug-D2563-a-faster-air-outran-its-recorder.md). On seed 8014 the audit took 36 to 46 s at 44872c2e, and 50 to 59 s after. No rate in this table counts, since no factor is 0.98.

## Before and after

Each column is one run. Those before are on the EPYC and those after on the Xeon, so only the table above sets old against new fairly.

| | 4,000 relays, at 4cc6ae3e | Now | Limit | 400 gateways, at 0.5.0 | Now |
|---|---|---|---|---|---|
| Launch, s | 35.3 | 28.3 | About 15 | 60.6 | 22.1 |
| Relays have attached, s: half, 90%, last | | 9.7, 10.4, 10.6 | | | 7.7, 8.2, 8.4 |
| The air took, s | 61.7 for 61.1 | 61.1 for 61.1 | 10.5 | 374 for 46.2 | 46.2 for 46.2 |
| Shards have played, ms: half, 90%, last | 4.8, 6.7, 8.0 | 2.7, 3.4, 3.9 | 0.25 | 9.8, 13.3, 14.8 | 2.6, 3.1, 3.3 |
| The hub waited for borders, orders and the head-end, s | 18.6, 1.8, 1.5 | 0.3, 1.1, 0 | | 24, 262, 27 | 0.3, 0.8, 0.3 |
| A frame, ms: typical and slowest 1% | 9.8, 22.2 | 10.0, 13.8 | | 87, 187 | 10.0, 14.7 |
| A commit, the same | 128, 232 | 41, 97 | | 1,476, 2,546 | 37, 123 |
| Audit after the end, s | 117 | 24 | | 8 | 12 |
| Memory, GB | 26.5 | 25.4 | | 18.8 | 16.4 |
| Cores of relays: computing, in the kernel, waited for | 6.1, 1.8, 72 | 3.5, 0.8, 28 | 1.4 | 206, 8.6, 2,078 | 5.3, 0.9, 27 |
| Of shards | 6.9, 1.5, 1.7 | 3.8, 0.9, 0.3 | 1.2 | 6.3, 2.0, 12 | 2.0, 0.7, 0.2 |
| Of the head-end, without its watch | 2.0, 0.2, 0.1 | 2.0, 0.1, 0.1 | 1.7 | 6.5, 1.1, 2.1 | 2.1, 0.2, 0 |
| Of controllers | 2.0, 0.2, 0.9 | 1.2, 0.1, 0.1 | 0.6 | 8.5, 1.0, 28 | 1.6, 0.2, 0.1 |
| All cores | 25.2 | 17.1 | 5.5 | 247 | 16.8 |

Processes now wait for a disk for 0.1 s of a run. The launch waits for the first plan. No shard is last in more than about a quarter of the frames, so there is no slow machine.

## What each change gained

| Part | Entry |
|---|---|
| Gateways, their cables and the head-end | [Many gateways](many-gateways.md) |
| Controllers and the store | [What a large city costs its controllers](controllers-of-large-cities.md) |
| Relays | [Long naps](long-naps.md), and [a relay's memory](a-relays-memory.md) |
| Shards and the hub | [Cheaper shards](cheaper-shards.md) |
| The audit | [T2561](bugs/bug-T2561-the-audit-of-causes-was-slow.md) |

Three leads of 0.5.0 were wrong. Floods of tables wake few relays, and the bursts were epochs. Districts are equal in work to within a tenth. And the 54% on the base layer came from the load, not from the protocol.

## What stands in the way

1. **The head-end, among many gateways.** On the EPYC the hub waited 23 to 28 s of about 50 for it. On the Xeon it waits 0.3 to 1.7 s, and the worst 5 s are those in which roofs return. Half of its frame's samples there are the reading of reports, and a quarter the feeds. Why the EPYC is so much worse was not traced. Behind real cables it must also seal each gateway's feed, which was not measured.
2. **16 cores are full.** The city wants 17.1, and on 16 the hub waited 13 s for borders and 12 for orders. That is three times the limit, where the aim is two.
3. **A cold wake** takes about 175 µs against a limit of 33, of which 37% is system calls and the switch. Wakes are within a seventh of the fewest that the leases allow.
4. **A district's frame** takes 140 ns for each reception against 40, and its profile is flat.
5. **Memory.** Each relay holds about 3.5 MB, and the shards 2.4 GB together.
6. **The recorder's copy** of far districts, on many machines.
7. **Priorities need root** or `CAP_SYS_NICE`. No full run was made without.
