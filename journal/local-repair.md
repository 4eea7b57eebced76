# Local repair against a full replan

Any plan may follow any plan, so after a failure the controller could simply plan again. The costs of a change are
the time to compute it, the rows that must be flooded before it can start, and the layers that viewers lose by it.
All runs are `benchmarks/repair.py`, in CPU time on a machine shared with other work, where timings vary twofold.
Plans came from 10 to 30 s of search, and the search was still changing, so compare only within a table or sentence.

| The same 20 single failures, lantern-bay | ms, median (most) | rows | bystanders | floor back |
|---|---|---|---|---|
| Local repair | 1.2 (1.7) | 8 (22) | 0 (0) | 20 |
| Replan with the same turns, 40 rounds | 739 (1,237) | 743 (785) | 23.5 (42) | 20 |

So local repair is the rule. But it cannot be the only tier: see "A long night".

## How a repair works, and why

Relays take packets from any neighbour, so the repair edits only *who sends how many layers*, judges that by a flood,
and works out parents last. It adds the path of new senders that relights the most for its cost, finds their slots by
short chains of moves, and if that fails takes a layer from the interferer that will be missed least.

Leaving the old parents in place would have been valid, would have worked on the air, and would have changed fewer rows.
The plan would then name a dead relay as a parent, so I did not do it: re-rooting is done and counted.

**Finding who can be spared was the whole cost.** The first version ran iterative dominators over the mesh for each
sender displaced. Rings make that converge slowly, and the worst single repair on lantern-bay took 55 ms. A depth-first
search for cut vertices (fd0aff0) helped, but on a metro plan with no free slot the median was still 80 ms and the 99th
percentile 304 (9f77d9f). Judging a sender from its 32 nearest fellow senders gave 26 and 83. That test cannot see round
a long ring, and lantern-bay-tight got its floor back at once in only 175 of 200 failures. With the whole-mesh test as the
last choice it was 186.

**What repairs cannot do** is make room in a full frame. Floor 4 on metro leaves nine relays in ten without one free slot,
and a third of single failures then cost somebody the floor until the background search finds room. I let those repairs
run to about 100 ms and did not cut them off at 20: giving up sooner would cost viewers a second or more of a layer.

## A long night

The test is a few hundred failures of random senders, three down at a time, with improvement run to rest after each.

- **Senders piled up**, from 330 to 417 in 100 failures, mostly standbys for backbones that no longer existed. Retiring those
  that guard nothing holds the count at about 320. As a gain in its own right it also rewrote fresh plans for nothing, and
  swelled the rows charged to a failure, so now at most four retire, and only in a step that has a real gain.
- **Merging** two senders into one made no difference that I could see (318 senders against 329 after 300 failures, and the
  same `short`). It is in fd0aff0.
- **The floor was lost for good** on full frames (fd0aff0): after 100 failures lantern-bay-tight had 881 access points short
  of layer 4, and nycmesh 797 short of layer 3. I had guessed that the floor could be read off the running plan. Once a
  large branch loses it, it cannot. Now the lowest missing layer is tried for everyone, locally and then by a replan, whenever
  a greedy backbone would be within 20% of fitting. Both meshes end the night on their first floor. Judging that from the
  running plan's own backbone failed too: a worn plan looks hopeless.
- A replan must give the floor to every access point, asked for or not. Otherwise the next change of asks could call for
  another 750 rows. The price is that a floor which fits only the present asks may not be won back.
- **Rings wore out.** Mean relays that heard less than the floor between a failure and its repair, over 200 failures:

  | | lantern-bay | three-gates | rows in a step, median |
  |---|---|---|---|
  | Rings never closed again (5a58de0) | 48.3 | 39.2 | 5, 5.5 |
  | Closed with free slots only | 20.6 | 6.2 | 13, 15 |
  | Closed at the top layer's expense (kept) | 7.0 | 6.9 | 17, 11 |

  The figure is noisy: another 400 failures gave 20.8 for the last line on lantern-bay.
- **The top layer and the order of slots wear out.** On lantern-bay the tenth of those asking for layer 5 who get it lose it
  within 100 failures, and `base_wraps` goes from 2 to between 15 and 26. The search packs the slots round the gateway far
  better than local steps do. I first left this alone, as costing the worst-served rate nothing. That was wrong where layer 5
  fits all who ask but not all who might: a strip city ended its night on floor 4, not 5, and the test had been narrowed
  until it no longer saw that.

## Renewing a worn plan

A plan does not say how many repairs it has had, and a new leader does not know. But a fresh plan's slots are in order, so the
wraps that reordering would save measure wear from the plan alone, and a renewed plan cannot call for another renewal.

| Generated town of 900, all mended | Short of layer 5 | Senders | Wraps | CPU, s |
|---|---|---|---|---|
| First plan | 566 | 309 | 2 | 7 |
| After 25, 50, 75 and 100 failures | 589 each time | 323 to 339 | 10 to 16 | |
| Each of those renewed | 532 to 564 | 291 to 312 | 2 to 3 | 2 to 3 |

On lantern-bay the same four renewals took `short` from 614 to between 521 and 586, where the first plan, after 10 s of search, had 503.

In 18 nights of 25 failures (120 relays, every shape, three seeds) the floor and the cover came back in all. In one, a strip, layer 5
came back for all who asked but not for all who might. Without renewal, 2 of the first 12 lost the floor and one more lost that margin.

The controller looks only every 90 s, because a renewal floods the whole table, and the ledger may refuse it like any other
improvement. Shifts are fresh plans, so a city on the rota needs none.

## Granting layers above the floor

A grant lights a whole neighbourhood, so it also reaches asks that were refused long ago, and those count as slow grants. The way
to have few is to make the outcome independent of luck and of the churn of asks: fixed draws, every place with room tried, and a
layer reclaimed only when nobody in a whole neighbourhood asks for it. After a failure has moved the plan, late grants still happen.

Free airtime is also what makes repairs small. Slots that a top-layer sender must leave free, on lantern-bay (fd0aff0):

| Slots left free | short of layer 5 | most rows in 200 repairs | most bystanders |
|---|---|---|---|
| 0 | 487 to 490 | 45 to 61 | 41 to 47 |
| 4, half a floor sender (kept) | 531 to 534 | 37 to 44 | 0 |
| 9 | 541 | 34 | 0 |

## A benchmark that seemed to hang

`benchmarks/repair.py` did not finish on metro in 400 s, and the search for hubs' slots got the blame. But the benchmark never made that
search. Half of metro's repairs lose the floor, and for each the benchmark ran whole replans of about 5 s to win it back. Those parts are
now off by default above 2,000 relays. Timing the controller's whole job showed that the checks before a commit cost about ten times the repair.

## The rules in 0.5.0

A repair gives each relay that the tree no longer reaches what it had, by laying a few new senders along the cheapest paths. Their slots come from, in order:

1. Free slots, those of dead relays, and layers that nobody depends on.
2. Moves of the neighbours' slots, and standbys if only a slot or two are lacking.
3. A thinner ladder, and then more standbys.
4. Higher layers that are in use.
5. A whole new plan, if only that brings everyone the base layer.

A relay that is cut off keeps its slots unless another needs them, so a district that reboots usually relights with no new plan.

The whole city pays for a thinner ladder. So if the quick repair has thinned it, or taken a layer from anybody, the planner tries to rearrange the senders in a *window* round the failure instead.
A window costs the same in a city of any size. It is skipped when viewers cannot wait, as while somebody lacks the base layer.

On lossy links most needs pass within seconds, or the search meets them for nothing. So there the ladder is not thinned at once for the upper layers of a few relays, up to 2% of the city.
Each waits until it has missed 10 megabits, which takes 2 s on the base layer alone and longer for a top layer. A raise or a guarantee never waits.
