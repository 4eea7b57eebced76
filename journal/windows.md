# Repair in a window

**Problem.** A plan fills the frame, so a new sender seldom finds free slots. The repair then took a slot or two from the whole city's ladder, and the search that won them back recoloured the city.
Of 20 single deaths of a trunk, 19 thinned lantern-bay and 13 metropolis-4k. With the win-back they changed a median of 284 and 1,305 rows. At 4,000 relays the search took 2 s, and checking any plan 0.1 to 0.4 s.

All times here are from a shared machine at a load of 40 to 77 on 32 cores. Counts are from one run of 40 deaths each, and two runs of one design differ by about 3.

## The window

A spike had re-solved windows with an annealer of its own, in C++, which knew nothing of loss or standbys. It kept the ladder in 13 and 33 of 40.
I cut the window out as an ordinary `Problem` instead, and gave it to the first plan's `Cover`, which already prices loss. Senders outside are drawn together into hubs, one for each group and layer,
so the window knows exactly which of its border relays are joined behind its back. No new annealer had to be compiled.

| Deaths, of 40, after which the ladder is kept; rows, median and most | lantern-bay | metropolis-4k |
|---|---|---|
| A window of 4 links, with the old slot fitter | 10; 28, 65 | 35; 65, 212 |
| 6 links | 11; 23, 69 | 40; 78, 223 |
| The same, with untouched rows asking three times as much for a slot | | 39; 150, 306 |
| **6 links, with rows let go one at a time** | 18; 24, 47 | 40; 44, 144 |
| The same, with twice the cost for a new sender and three times for a retired one | | 39; 43, 139 (p90 86, from 116) |
| 9, 14, 20 and 40 links, and 12 steps | 19, 19, 22, 24; at most 147 | |
| 20 links and 36 steps | 22; 38, 156 | |
| Any slot may move, within 6, 14 and 40 links | 7, 7, 19; the last 281, 318 | |

**The slots were the limit, not the senders.** The fitter is an auction: a sender that lacks a slot outbids a neighbour, who then lacks one. Left free, the gap wanders over the city, changes every row that it crosses, and prices hardly rise.
My wrong guess was that dearer rows would hold it in. They doubled the rows, since whoever wins a dear slot asks as much for it, and pushes the gap further out. What works is a wall that moves:
untouched rows cannot be outbid at all, and after 200 tries without headway the one row that blocks the highest bids is let go. On 76 saved colourings from lantern-bay, with 30,000 tries:

| Fitter | Solved | In at most 40 rows | Median rows |
|---|---|---|---|
| Any row may move | 32 | 5 | 156 |
| Let go the row with the most fights beside it | 12 | 6 | 52 |
| Let go the row that alone blocks the highest bids | 15 | 7 | 59 |
| And prefer one that has free slots to move to | 19 | 9 | 41 |
| And let old fights count a quarter less each time | 22 | 14 | 35 |

These gained nothing that 40 deaths could show: restarts with other first paths, more heat, three times the moves, retiring the standbys beforehand, margins that grow faster,
and telling the annealer where the bids were highest in place of where slots lacked. Colouring freely and then tidying up was much worse (5 of 40), since a failed try leaves its gaps far from their cause.

**What windows cannot do.** About half of lantern-bay's trunks have no replacement that I could find within 150 rows: its plan is one slot below the best known. Those failures thin the ladder, and the win-back changes 300 to 500 rows.
Refusing that would keep the limit on rows and cost everybody 0.4 Mbps, and the rate is the headline, so the search goes on.

**Loss.** The search pays for a link between senders both ways, and a running tree only downward. A window that repriced its senders would begin with trouble everywhere, so each starts at the limit that its present need pays for, and the tree's links count as open.
If a link is then crossed the other way, its sender lacks slots, and the next window mends that. Of 20 deaths the repair keeps the ladder in 20 in lantern-bay-real (14 before), and in 7 in lantern-bay-fair (1 before).

**The base layer first.** At first every repair tried windows, for up to 21 steps. On night 2 of `benchmarks.nights` two repairs that were charged 0.5 and 0.9 s were overtaken by the rescue, and the night fell from 2.61 to 2.36 Mbps.
A repair now has 9 steps, and none while anybody is dark. In a city of 36 relays a failing window still added 60 ms, and four tests caught that, so a cluster no larger than a window leaves it to the search.

**Depth.** A dead trunk's branch is often fed round a ring, which took metropolis-4k's tree from 45 hops to 84, before windows too. But the city-wide search used to undo that, and now seldom runs: after 20 deaths in turn the tree was 99 deep.
So an improvement lays a short cut, and a window makes room for it. That has not cured it: all 18 short cuts found room, but the judge kept only 3, and the tree still reached 99 hops.
My guess, unchecked, is that they displace standbys, which the judge puts first. The judge now puts depth first, and the same 20 deaths leave 73 hops, and at most 75, where its limit is 72.

The four noisy tries of the quick repair, and the search's own way of fitting near the running plan, are gone.

## Checking only what changed

`broken_rules(since=)` looks at the changed rows, their children and their interferers. Rates come from the planner's arrays, and a property test holds them equal to `score`. The rules themselves still share nothing with the planner.

## Fewer epochs, and raises

Of lantern-bay-real's first 33 commits, 11 were improvements that left the lowest rate as it was. Steps that raise no rate now get two epochs at once and then one every 15 s. A raise used to wait for the running search, which takes 2 to 3 s at 4,000 relays. It now overtakes it. When it did so at once, lantern-bay-fair committed 12 plans in its first 14 s, so it waits until 0.8 s after the last improvement.

## Whole runs

Each is one simulation, and all kept the promises. *Before* is 2f27894. *After* also has the districts and the new beliefs about loss and, but for the first row, the patch, so no difference is the windows' alone.

| Worst-served Mbps; plans | Before | After |
|---|---|---|
| metropolis-4k, wear | 4.54; 11 | 5.20; 11 |
| lantern-bay, festival | 5.14; 10 | 5.15; 12 |
| lantern-bay, storm | not run | 4.31; 37 |
| lantern-bay-fair | 4.55; 27 | 4.48; 53 |
| lantern-bay-real | 2.52; 42 | 2.71; 35 |
| old-town-real | not run | 3.54; 16 |

lantern-bay-fair got worse. Nights 1 to 12 had 0.90 of fresh plans before, the lowest 0.78, and were not run again.

## The first plan of a very large city

A generated town of 10,000 relays and 10 gateways gets 5.2 Mbps in 25 s, with no change. Metro (9,000) gets 3.6, with 67 steps or 600. Its interference reaches 3.5 times the radio's range,
as in lantern-bay-tight, which gets 3.6 with 900 relays. So its density is the likely limit and not its size, but `floor_bound` could not prove that in 100 s.
