# A cold wake, a cold district, and a relay's pages

## The problem

At 4,000 lossy relays, the relays took 9.5 cores and the shards 8.9, each seven times its limit, and the run took 25.6 GB (where-the-time-went-in-0.5.0.md).

The trials replayed one district of metropolis-4k's festival on one-way real links: 250 relays, with 26 wakes, 644 packets and about 5,800 receptions a frame.
The machine was a shared virtual EPYC with a load of 50 to 130 on 32 cores. So the variants of a trial ran at once, on the same cores and the same tape, and their CPU times are compared.
Two copies of one variant differed by 4%. Each trial checked a digest of the orders, the inboxes or the air's rows. `perf` has only a clock here, and no counters.

## A wake

A wake that takes 70 µs beside other relays in one process takes about 200 in its own. It touches 540 pages, by the kernel's referenced bits, and 260 of those are data.
Most are the interpreter's: a name, a type, a descriptor or a dictionary, each on a page of its own. The relay's compiled code had only 23% of the samples, and the kernel 22%.
Copying the video, which I had suspected, had about 2%. mypyc's `log_trace` then listed about 40 look-ups by name in each wake.

| Change, by itself | µs a wake | Kept? |
|---|---|---|
| The interpreter's code on huge pages | 223, against 226 and 217 | No |
| No collector and no trimming of the heap | 212, against the same | The heap is trimmed a quarter as often |
| Filling the holes in the keeper's heap, for the fifth time | 173 against 180, and 0.1 MB less | No |
| Names are bound when the relay is compiled (`system/binding.py`), `pieces` is compiled, and so is the loop round the relay. These were measured together. | 164 against 195 | Yes |
| Hidden symbols, alone or with `-O2` or `-Os` | 185, 188 and 196, against 188 | No |

What is left is spread thinly. The fields of a `Stamp` are still read by name, 17 times a wake, since msgspec's classes cannot be compiled.

## Fewer wakes

I had been told to expect 250 listeners among a frame's 400 wakes. Counting gave this, for the district:

| Why it woke | Wakes a frame | Frames slept |
|---|---|---|
| A listener's turn | 11.1 | 14 |
| A calm sender's order may age the time no further | 10.4 | 7.8 |
| A sender has a silent neighbour, to which it offers rows | 2.8 | 4 |
| A sender's report or lease is due, and the rest | 1.7 | 4 to 5 |

So the clock wakes as many as the turns do. I let a deep city's senders age the time by a share of twice its hops, in place of three times.
The trial was on two strips of metropolis-4k, of 399 and 359 relays and 52 hops, each with a festival of 25 s in six weathers.

| Over twelve pairs | As it is | Longer naps |
|---|---|---|
| Wakes a frame | 98 | 74 |
| A sender's worst clock bound before the first kill, of 255 | 132 to 154 | 151 to 172 |
| Worst-served Mbps | 2.85 | 2.77, and lower in 8 pairs |
| Runs that broke promise 4 | 2 | 1 |

The loss of rate is within chance, since its standard error is 0.07. But it would be the headline's, for what would be 13% fewer wakes in metropolis-4k, by the table above. So it is only [a patch](paths/longer-naps-in-deep-cities.patch).
The strips broke promise 4 by starvations of 3.1 to 3.5 s, which I did not trace.

A listener that slept through every second turn would save a fifth of all wakes. It was not built: its radio would have to repeat a turn on an older clock, and its pictures would come further apart than viewers allow.
An epoch still wakes every sender in one frame, since each needs a new order for that very frame.

## A district's frame

`play` took 1.4 to 1.9 ms of a frame's 2.4 to 3.0. A third of its samples fell on twelve loads. The worst, with 12%, was from the table of clock noise, whose 128 kB are read at random and are cold in every frame.

| Change, by itself | `play`, µs | Kept? |
|---|---|---|
| Reading the noise through first | 1,817 against 1,868 | As a prefetch |
| That, with the links' tallies, the inboxes and the tracks | 1,696 against 1,868 | As prefetches |
| That, with every radio and child | 1,749 against 1,868 | Only the lines that hearing uses |
| Huge pages for `malloc` | 1,799 against 1,868 | No |
| No vectorising of loops | 1,837 against 1,912, and 1,716 against 1,752 | No |
| That, with no test for negative indices or division by zero | 1,556 against 1,752 | No. It patches numba, for the audit too. |
| No branch on a reception's loss, and prefetches for its link and for the next senders | 1,726 against 1,873 | Yes |
| That, with the noise read first | 1,620 against 1,873 | Yes |

With the clocks and the edges aged in compiled loops too, the whole step took 2,708 µs against 3,055. The rest of `play` is flat, at about 200 ns a reception. Its limit of 40 ns would need a radio that does less for each.

## Memory

A relay had 1.2 MB of its own as `fork` returned, 0.5 more once it had its configuration, and 0.7 more once it was made. Those steps only read the keeper's objects, but reading changes their reference counts.

| Variant, at 260 relays as the run begins to count | PSS, MB | Kept? |
|---|---|---|
| As it was | 4.48 | |
| The keeper makes the relay before it forks | 3.65 | Yes |
| That, with 32 forks at a time and bare signal calls | 3.64 | No |

Much of that gain goes as a relay runs, and touches the same pages after all. In 10 s of lantern-bay-real's festival a relay had 4.32 MB before all these changes and 3.99 after.
Those were single runs, 90 minutes apart, with other work landed between. Relays took 1.46 and then 1.37 cores, and shards 1.37 and 1.42, while the hub, the recorder and the keepers took a tenth to a third more. So they say little about CPU.

## `simulate` and the audit

Neither was timed on a quiet machine after these changes. These figures are CPU time on the shared one.

In 10 s of lantern-bay-real's festival with `--cores 8`, the main thread took 5.4 s, after 8 s for the first plan and the launch. The controllers had about half of that, and the head-end a fifth.
So the main thread alone needs about 40 s for the whole festival. A twentieth of it is the leader comparing the links' losses, item by item, with an equal copy. That was left as it is.

The audit of 17 s of metropolis-4k took 24 core-seconds, of which its main thread took 17 with its start. So it can follow that city only with most of a core to itself.
It also [paused for ever longer](bugs/bug-T1480-the-audit-pauses-ever-longer.md), which is mended.

I took its delivery loop to be bound by misses too, since a packet's line of the holdings has 16 kB. Prefetching four transmissions ahead gave 3.45 s against 3.56, so it was taken out again (dd5e5c8e has it).
