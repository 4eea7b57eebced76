# Paths that are kept up to date, and a vigil beside the head-end

## The problem

On real, one-way links metropolis-2k ran at about half of real time, with most of the machine idle (F1023). Some poor link fails or returns in nine frames of ten,
and each time the leader searched the city about six times in Python: 7,121 calls of `Mesh.hops` in 13.2 s of air. The store's members talk through their
controllers' loops, so a leader that fills its core also costs the store its majority. Its heartbeats then come late, the head-end begins to watch for itself, and runs the same searches
on the thread that sends video.

## The roofline

A leader must hear what a follower hears: 5,500 measurements a second at 2,000 relays, which take a follower 0.10 s. A link's change must look at the neighbours of its two ends,
about 20 reads or a few microseconds, in each of five to eight sets of paths. That is under 0.01 s a second. So the floor with today's way of hearing is about 0.11 s a second.

## The options

| Option | Result |
|---|---|
| A native search for each change | It saved a quarter at 900 relays in an earlier trial, still grows with the city, and would load the compiler into the head-end. |
| Keep a tree of good links, and search when it breaks | It saved two thirds in that trial. Each question still went through all the down links, which are half of a real city's. |
| Exact hops, mended locally (`controller/paths.py`) | Chosen. Following all changes takes about a fifteenth of the leader's profile. |

I expected exact hops to move large branches whenever a poor link on a shortest path failed. They do not, since nearly every relay has a second path as short: 5,904 calls asked for
23,000 offers in all. Each standing question has its own `Paths`, because its cost is the difference from the last one. The down links are passed in parts (`Barred`), so that the
thousands of unusable ones are compared by identity. The lifelines depended on the order of a whole search, so `nearest_first` works that order out from the ancestors of the few relays concerned.

## What each change gained

The figures are CPU seconds for each second of air, in the first 12 s of the festival. metropolis-2k had one-way real links from seed 7701. The machine was shared and busy, and the same
run varies by up to a half.

| The leader | Before | With `Paths` | And with loss published by link |
|---|---|---|---|
| metropolis-2k, inside `simulate`, one run each | 2.60 | 0.33 | 0.26 |
| The same inputs, replayed alone | 1.40, 1.50, 1.76 | 0.13, 0.15, 0.19 | 0.13, 0.14 |
| Its slowest frame there, in ms | 63 to 67 | 38 to 52 | 28 to 34 |
| lantern-bay-real, inside `simulate` | 0.46 | Not run | 0.14 |
| The same inputs, replayed alone | 0.27 to 0.48 | 0.06 to 0.10 | 0.07 to 0.11 |

The second change shows no gain at 900 relays. A follower is as it was, at 0.10 and 0.04. I did not trace why the leader costs twice as much inside `simulate` as alone. My guess is cold caches.

| The head-end's video thread at 2,000 relays, replayed | CPU | 99th percentile of a frame, ms | Slowest, ms |
|---|---|---|---|
| Before, while it hears a leader | 0.078 | 3.1 | 4.6 |
| Before, while it hears none | 1.20 | 30 | 39 |
| With `Paths`, hearing none | 0.122 | 3.8 | 57 |
| With the vigil elsewhere, hearing none | 0.017 | 0.6 | 3.2 |

In the last row a stand-in encoded each message for the vigil, and wrote to no socket. No row counts decoding reports, or encoding video.

## Why a process

Even with `Paths` the lookout hears every fact, and its first look or a turn of the weather goes through every link. A thread would share the interpreter's lock. An alarm may come from
anybody at any time, so the vigil can answer a frame late. `simulate` keeps it in place, and so does a head-end of under 250 relays. In a real run of 260 relays whose controllers were all killed,
and then the busiest relay, the rescue came, and every promise was kept at 0.99 of real time.

## A wrong lead

After the first change the replay showed 0.17 s a second in `Policy.job`. That was the tape's doing: pickling had copied each job, so equal sets were no longer the same object.

## What still grows with the city

- The head-end decodes each report and encodes it for the vigil, in C. It also makes each commit's tables.
- A turn of the weather rates every link again, and a new leader begins with several searches. Each took about 30 ms at 2,000 relays. In bad weather the shelter is reviewed four times a second, over all measured links.
- Each review goes through the links that are reported down, about a hundred here. Each commit has one search, and each change of asks copies them all.
- Hearing is now most of a leader's work. It keeps a dozen dictionaries and sets by way, which arrays could replace.
- The store's traffic still passes through the controller's loop, so a leader that is busy for another reason can still cost a majority.

## On real processes

`python -m benchmarks.festival` ran on a 32-core AMD EPYC that ran nothing else. The commits took turns, and every run is here.

| lantern-bay-real's festival | db982211 | 36b83a23 |
|---|---|---|
| Worst-served Mbps | 2.51, 2.28, 2.48 | 2.54, 2.86, 2.72 |
| Promises | The first run broke promise 4, starving for 4.16 s | All kept |
| Factor | 0.995, 0.999, 0.981 | 0.998, 0.997, 0.999 |
| Longest outage, s | 2.06, 0.86, 0.95 | 1.08, 1.15, 0.88 |
| Base-only share, % | Not reported | 0.02, 0.2, 0.06 |
| Cores | 10.3, 9.9, 11.0 | 9.8, 9.3, 10.8 |

| metropolis-2k's festival, one-way real links from seed 7701 | db982211 | a99b34db, which lacks F1022's fix | 36b83a23, on another machine and not in turns |
|---|---|---|---|
| Factor | 0.47, 0.70, 0.67 | 0.961, 0.976, 0.994 | 0.965, 0.984 |
| Worst-served Mbps | 2.29, 2.64, 2.35 | 2.40, 2.58, 2.18 | 2.76, 2.40 |
| Promise 4 | Not shown | Broken twice, starving for 3.64 and 3.68 s. Not traced. | Kept |

The last column took about 13.6 cores: relays 4.2, shards 4.1, the head-end 1.9, controllers 1.8 (the busiest 0.85), the conductor 0.6, the recorder 0.4 and the hub 0.3.
