# A patch overtakes a slow repair

**The problem** was what remained of [F2055](bugs/bug-F2055-large-lossy-cities-starve.md) and [T1682](bugs/bug-T1682-repairs-lead-through-a-lost-district.md): when a district of a lossy city of 4,000 dies, relays beyond it starved for over 3 s.

## What the traces showed

The real run's breach had been put down to three senders of one slot. They were dead. Its commits came 0.9 s apart, because a repair takes so long there, and the third was the first to know of the starved relay.

Both earlier entries blamed what the leader believed. In the simulated traces it knew whom to patch 0.4 to 1 s after the blow. But a patch was planned only at the end of a repair, and one repair was always under way by then, for the first news. So the patch waited for two of them, and aired after 2.6 s.

A starvation also has less than 3 s to spend. A listener on a lossy link often waits a turn or two for a repair. If the blow comes within a second of such a wait, and the break is too long to be made good, the starvation dates from the wait. That added 0.4 to 0.9 s in four traces. So the base layer should be back within about 1.9 s, which is the longest break that is fetched.

## What was built

A patch is a job of its own, with its own process (`controller/patches.py`). It starts beside a repair that has taken 0.4 s, or if the last one did. It lays the patch over the plan that is there, and is committed at once. The repair that it overtakes is not lost: the next job sets out from its plan.

Cities with quick repairs behave as before. A slow repair also no longer counts as a lost leader once a patch has been started, so it calls fewer rescues.

The first version let one relay of metropolis-4k starve for 3.01 s behind a patched sender with one slot. That slot went to the backlog of a link that lost 21%, and nothing new passed. So on lossy links the patch now buys a second slot for each sender on the ways in, hop by hop (`_widen_ways_in`).

## What each gained

A city of 4,000 costs two core-minutes for each blow. So most runs are of 900 lossy relays, whose planning was charged three times over, which makes a repair as slow as in 4,000. Each loses 60, 90 or 150 roofs.
The 16 seeds are those of 24 in which the old code took over 1.6 s, so they favour any change.

| | Longest starvation, s: mean and most | Over 2.3 s | Nights with a rescue |
|---|---|---|---|
| Before | 2.40, 3.39 | 10 | 9 |
| The patch's own job, charged as a repair is | 1.94, 3.36 | 3 | 4 |
| Charged by what it was measured to take | 1.60, 2.07 | 0 | 2 |
| And the spare slots | 1.61, 2.07 | 0 | 2 |

The spare slots show only in single runs: one of six further seeds fell from 2.72 to 2.05 s, and another rose from 1.70 to 2.37. On 26 recorded patches, the dark relays that could be reached only through a sender of one slot fell from 55 of 294 to 29. Eight more lit relays lost a layer, where 561 had.

In metropolis-4k with 72 gateways a patch took 0.23 to 0.38 s in its process on a busy machine, and in 900 relays 0.03 to 0.10 s. The third row charged 0.35 to 0.38 s for the former. The charge has since been raised by about 0.04 s, for a margin.

## What failed

| Try | Result |
|---|---|
| Relays that are known to live choose their slots before those that may be dead | No gain that I could rely on. The measure that I judged it by was wrong at the time, and it was not tried again. |
| Commit an overtaken repair as it is, if its own patch covers everybody | Not built. It knows of fewer failures than the patch before it, so the log would have called them mended. |
| I took one patch for blind, since it left a dark relay a listener | It had been begun before the news. On the recorded jobs, every patch lit every living relay that it named. |

## What it costs

Each controller has one more planner process. After a mass failure in a large city there are about two more epochs, and the upper layers come back one repair later.

## On new nights

These are of 47ed5d85, which also has the fixes of F64 and F2052. The manual's column is of other seeds, so the two are not paired.

| Rough nights | 9501 to 9536 | The manual's 100, at a15b24f5 |
|---|---|---|
| Kept every promise | 36, with no rescue | 100, with one |
| Worst-served Mbps | 4.79 ± 0.42 | 4.86 ± 0.26 |
| Base-only share, % | 0.74 ± 0.41 | 0.66 ± 0.20 |
| Longest starvation, s: mean and most | 1.08, 1.80 | 1.20, 2.73 |

The first leaves out 7 of 1,000 access points at most. [F2055's entry](bugs/bug-F2055-large-lossy-cities-starve.md) has the cities of 2,000 and 4,000.
