# What to buy or mend

**Problem.** `explain` guessed one gateway, by the access points that it brings in and then by hops. On Freifunk Leipzig that gained 16 access points, where two mended links gain 29. On NYC Mesh it gained 6, while one relay's death cut off 1,084 and a gateway could make that 442.

## Sift on the graph, then plan

A city of 900 relays has thousands of possible changes, and a plan takes seconds. But two of the three figures, who is reachable and the worst single failure, need only the graph. With the head-end as one more node, each kind of change is one more edge, and one pass of the planner's dominators gives both figures. So every offer is weighed that way, and only the best for each job is planned.

A search of 60 steps was chosen from these lowest rates in Mbps, for three seeds, on one core of a loaded machine.

| Mesh | 0 steps | 20 | 60 | The default of about 300 |
|---|---|---|---|---|
| lantern-bay | 4.0, 1 s | 4.8 to 5.2, 3 s | 5.2, 4 s | 5.2, 12 s |
| lantern-bay-tight | 3.2, 1 s | 3.6, 3 s | 3.6 to 4.0, 5 s | 4.0, 12 s |
| lantern-bay with uneven loss | 1.2, 7 s | 1.6, 6 s | 1.6, 7 s | 1.6, 19 s |
| NYC Mesh | 1.6, 1 s | 2.0, 2 s | 2.0, 2 s | 2.0, 10 s |

Steps, and not seconds, make the advice the same on any machine.

## The search's noise

One slot of rate for 2,400 access points outweighs most real gains, and two searches often differ by one. Today's mesh therefore gets the long search and two short ones, so that luck seldom shows as a gain. An option may keep today's plan if that is still valid, so a mend or a gateway seldom shows a false fall.

New links and roofs change who interferes, so they need a new plan. At first a fall of one slot was shown and not counted. On metropolis-2k that put first a roof that saves 5 access points from a failure, with "5.2 (was 5.6) Mbps" beside it. Now such an option gets a second seed, and a fall that remains counts.

## One number to rank by

| Tried | Result |
|---|---|
| Reachable first, then the rate, then the failure | Not built. On NYC Mesh it puts 6 more access points above 644 saved from a failure. |
| The whole top rate at a lit access point counts as much as lighting a dark one | On Leipzig the islands lie behind lossy links, and the lowest rate falls from 6 to 3.6 when one joins. So 6 more access points ranked above 16, and the mend that brings 13 was not listed. |
| **The rate and the failure each count a quarter** | The orders below. |

The quarter is a judgement, so the page states it, shows all three figures, and always lists the best by each.

## Too many of the same

The first list for NYC Mesh had nine cures for the same hub, which left 440, 441 or 442 cut off. Offers are now one job if they are of one kind and join the same island, or leave the same relay weakest. Gateways that were planned in the hope of a higher rate filled old-town's list in the same way, and are now kept only if the rate rises.

## What raises the rate

Every gateway, and every link that loses over 3%, was planned, to see what the short list misses.

| Mesh | Changes that raise the rate | On the short list | Its best, of the best |
|---|---|---|---|
| old-town | 8 of 59 | 2 of 15 | 6.0 of 6.0 |
| old-town with fair weather | 23 of 173 | 7 of 30 | 5.6 of 5.6 |
| old-town with uneven loss | 0 of 276 | 0 of 30 | 2.0 of 2.0 |
| harbor-district | 3 of 199 | 0 of 13 | 5.6 of 6.0 |

In harbor-district five other gateways came out a slot lower, so those three may be luck.

## A budget

Changes are added greedily, once by gain and once by gain for the price, and each set is planned. Plain greed fails in two ways, and each has a test. A link to an empty island gains nothing until the next is bought, so the cheapest chain to each island is one step. Where two relays are equally weak neither cure gains alone, so it goes on while anybody gets safer, and puts back what came to nothing.

Against every set of that many mends, it found the best for budgets of 1, 2 and 3 on Leipzig. With a budget of 3 on 30 drawn meshes of 16 relays it found the best in 26, and at worst 86% of it.

## Large cities

At 10,000 relays a whole search took 45 to 70 s, and `advise` made 8 to 12 of them. Most of that could not change the lowest rate, which is the only figure taken from a plan.

| Part of one search of a lossy 10,000 | Seconds | Can it change the lowest rate? |
|---|---|---|
| Raising the floor, with a reserve and again without | 21 | Yes |
| Standbys, and spreading the layers above the floor | 16 | Hardly |
| The textbook trees, and lifting each of the four plans | 22 | The trees had 2.0 and 1.2 Mbps, against 3.2 |

So over 2,000 relays a search ends once it has the floor, which takes 4.5 s on metro and 11 s on that city, for the same rate. Today's mesh gets three of those and one whole search.
A change that only gives paths is fitted into today's plan as a running cluster would fit it, with new turns where two now clash. One change in so large a city seldom raises the rate, so a search of its own would mostly show luck.
Small meshes keep their whole searches, and have the fitted plan as one more candidate.

| Mesh | CPU seconds before | After | Wall seconds after, on four shared cores | The advice |
|---|---|---|---|---|
| metro, 9,000 relays | 390 | 52 | 16 | The same two options and figures |
| A generated 10,000 on real links | 824 | 112 | 34 | The same six |

The cost is that a plan from such a short search has no reserve. I did not build a search that sets out from today's plan: today's would then need the same further search, or its luck would show as a gain.

## Checks

`plan`, with its default 10 s, gave the stated rate for 10 of 11 meshes that `advise` wrote for Leipzig, NYC Mesh, lantern-bay and old-town. For the other it found a slot more.
A killed command left its workers waiting for ever, so they now die with it.

## The rules in 0.5.0

The mesh and plan of each change are saved beside the page. Another run replaces them, but stops and changes nothing if one no longer matches `advice.sha256`.

| Kind | The change |
|---|---|
| `mend` | A link no longer loses anything. |
| `link` | Two relays within `--range-m` get a lossless link, unless they stand within 25 m and so need a cable. |
| `roof` | A new relay stands halfway between two that are up to twice that range apart. |
| `dish` | Two relays within `--dish-range-m` (5 km) get 100 Mbps of backhaul. Without `--price dish=N` it is weighed only for a mesh that has backhaul already. |
| `gateway` | A relay is cabled to the head-end. |

Of changes that do the same job, it offers one that `apply` has room for, if there is any.

In a mesh of over 2,000 relays, a change is fitted into today's plan, and gets a search of its own only if that lowers the rate or if it is meant to raise it.
Such a search ends once it has the lowest rate, so its saved plan has no reserve and no layers above that rate. `lanterncast plan` makes a whole one.
