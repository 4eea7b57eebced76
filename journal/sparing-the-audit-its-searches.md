# Sparing the audit its searches of the city

**The problem.** On real links some link becomes usable or unusable dozens of times a second, and the audit searched the whole mesh each time. The aim was 0.2 core-seconds for each second of air at 900 relays.

**Chosen.** The audit knows the whole run, so it knows which links ever fail. It keeps a forest from the gateways that avoids those, and searches only when a link of the forest changes, or one that touches an unreachable relay.

On lantern-bay-real's festival, with 63.5 s of air and the same report before and after:

| | Before | After |
|---|---|---|
| Searches of the city | 4,214 | 14 |
| CPU seconds of `History._replay`, three alternate runs | 12.8, 13.2, 12.5 | 2.9, 2.9, 2.3 |
| CPU seconds of the whole audit, three alternate runs | 32.2, 46.0, 43.1 | 32.1, 27.2, 43.7 |

The machine was overloaded by other work, so the last row shows no sure gain. It is 0.43 to 0.69 core-seconds for each second, and the aim is missed.

Three small changes went in with it, and were not timed alone. Events are read three times less, the check of long bursts looks only at senders near a suspect link, and reachable access points are counted once for each set of relays.

**What is left,** by one profile of 57 s: 12 s to prove which links bursts blocked, which reads `sent` and `lost` a second time; 13 s for the air itself; 11 s in `Blame`, which copies and searches the city for each change of loss; and 3 s to check plans.


## The second round

The forest above searched the city whenever one of its own links changed, which on masts is every change. It has been replaced, and the rest of the list was worked through.

**The roofline.** The festival has 13.5 million transmissions and 26 million losses in 63.5 s. Decoding their Parquet takes 1.0 s. At about 5 ns for each of 130 million receptions, and 20 ns a row for ordering and the other checks, the floor is near 2.5 s, or 0.04 for each second of air.

These are seconds under cProfile on a busy machine, which doubles the cost of Python. The whole went from 39.6 to 20.1.

| Change | Before | After |
|---|---|---|
| Bursts are followed in the main pass, with one run for each direction of a bursty link | 7.8 | 0.7 |
| XORs are a side table, sorted row groups are sliced, and rows are ordered by counting | 4.9 | 2.4 |
| Losses are chained to their transmissions and not sorted, packets are found by a hash, and a plain packet has a short path | 6.3 | 2.7 |
| Blame keeps a log of changes to links, and searches in Python only among the relays with no sound path | 8.3 | 2.9 |
| Three forests are mended link by link, and a situation no longer holds sets of links | 2.9 | 1.4 |

Three changes gain little at 900 relays, and remove a cost that grows with the square of the city. Collisions are screened with a few 64-bit words for each sender. The table of who heard what is moved every 2 s, and not in every window. And the excuses without a majority use the same forests.

The access points' figures then went into compiled loops, which matters in long shows.

A search backward from each relay that lost a layer looked cheaper than blame's search of the city. Counting the questions showed 60 for each search, so I did not build it.

**One rule changed.** A block on a link that loses over 60% throughout it no longer counts. It used to count if its run of losses touched a time when the link was weak. Such a link is unusable anyway, so this can only end an excuse sooner. The festival has 10 blocked links, and had 20.

**The check.** 28 records gave the same `report.json` before and after: clean and real links, two rough nights, bursts, weak links, no majority, and 18 swarm seeds with orders and growth.

| CPU seconds for the festival, on one core of a busy machine | Three alternate runs | For each second of air |
|---|---|---|
| 3d0bffe1 | 22.4, 26.4, 25.1 | 0.35 to 0.42 |
| Now | 11.5, 12.5, 12.8 | 0.18 to 0.20 |

That only just meets the aim, and is five times the floor. About half is the air, spread over eight loops. The rest is Python: parsing 37,000 events, checking 84 plans, and blame. A plan could be checked against the one before it, as the controller does, but the audit would then trust the controller's shortcut.
