# Planning for loss

**Problem.** The planner of 0.3.0 was sized for the old repair, and feared lossy links. It left out those over 7%, charged each sender for its worst *link* and not its worst child,
added 15% for doubt, and limited the loss along a path. On lantern-bay with real links it made 563 relays send, for a floor of 1.6 Mbps.

**One price.** A sender of n ladder slots holds n × `VIDEO_SHARE` ÷ (1 − q)^`LOSS_POWER`, for the loss q on the way to its worst child. planner/price.py has both numbers.
Gone are the number of listeners, the doubt, the lag of a path, the room to catch up, and the classes of cheap, dear and poor links. Only the limit on depth stays, at 50 hops or 1.4 times the least, since depth slows recovery on any links.

## The search chooses each sender's limit

A sender's *limit* is the worst loss that it pays for. The annealer changes it as it changes levels, so a relay can buy one more slot to reach a listener, and spare a whole sender.

A link between two senders counts only if both pay for it. That keeps the graph undirected, so the tests for being joined, the dominators and the rings all work as they did, and a branch can be fed from its other end after a failure.
A prototype with directed links showed what it costs: 2.5% more slots on lantern-bay. Taking those slots off again, in searches that were stuck one rung short, often emptied the crowds but never gave a colouring.

Lowest rate of a first plan in Mbps, with everybody asking for everything, at 0.87 and 1.6. The prototype anneals only each relay's slots, and plans no standbys.

| Mesh | 0.3.0 | Now | Prototype |
|---|---|---|---|
| old-town, fair links | 4.4 | 5.6 | 5.6 |
| old-town, real links | 2.0 | 3.6 | 3.6, and 4.0 in its longest search |
| lantern-bay, fair links | 4.0 | 4.8 | 4.8 |
| lantern-bay, real links | 1.6 | 2.8 | 2.8, and 3.2 in an earlier search |
| lantern-bay, 6, 10 and 20% everywhere | 4.4, 3.6, 2.4 | 5.2, 4.4 to 4.8, 4.0 | |
| old-town in twelve new weathers, mean | | 4.50 | 4.50 |

In two new real weathers on lantern-bay, both found 3.2: the search in 1 to 2 s, and the prototype in 36 to 51.

**What did not help.** On the two real meshes I tried nine settings of heat, toll, crowding cost, the cost of an unheard relay, moves a step, and no limit on depth. None found the next rung in any of 72 searches.

## Repairs keep to links that are paid for

A repair sees only the tree's links, those that their senders' slots already pay for, and those between the pieces of a broken tree. With every usable link in view, a sender would look needless
because its listeners also hear a neighbour at 19%, and retiring it would thin the ladder. Loss of 10 or 20% that begins on every link of lantern-bay takes one repair of 3 rows, since thinning makes slots spare where they are.

## Weak links, and idle slots

Access points behind links of 20 to 60% get the base layer as firmly as anybody, at the price of their link. Upper layers and idle slots are added as a plan is finished, and the next draft strips them,
so no other step has to know that they may be taken. In 25 s of a quiet simulated night on leipzig, each of the 91 that such links reach had the base layer at least 98% of the time.

Two guesses were wrong. Giving idle slots for three times the loss, up to 75%, gave one sender 86 slots, and left 26 of the 46 weak relays with only the base, where 7 were with a cap of 60%.
And a sender seemed to have room for a weak child's upper layers in slots that its own upper layers were using.

## Fitting the price to the transport

A model of the transport gave 0.87 and 1.6. Worst-served Mbps in `simulate`, one run each. Runs of one price on old-town differ by 0.3 between weathers, so only the last two columns show real differences.

| Share, power | old-town's festival, mean of six real weathers | Of six others | lantern-bay's festival, real links | lantern-bay, 10% for 20 s | 20% |
|---|---|---|---|---|---|
| 0.87, 1.6 | 3.11 | 3.21 | 1.92 | at most 4.8 | 4.04 |
| 0.87, 1.45 | 3.04 | | | | |
| 0.87, 1.3 | 3.29 | | | | |
| 0.86, 1.35 | | | 2.29 | | |
| 0.86, 1.2 | | | | | 2.80 |
| 0.83, 1.6 | 3.29 | 3.35 | 2.27 | 5.2 | 3.21 |
| 0.8, 1.9 | | 3.25 | | | 3.74 |
| **0.8, 2** | | 3.17 | 2.45 | | 4.11 |

At 10% everywhere, 13 slots carry a ladder of 13, and at 15% a ladder of 12. At 20% they carry 10, and with 11 pictures break. The leader then believes in a little less than 20%, so each price that let 11 fit there lost.
The true curve is thus steeper than the model's. 0.8 and 2 cost nothing up to 10%, and as much as the model's from 18%. With them first plans have the rates of the table above, except that 10% everywhere gives 5.2.
In six new weathers on lantern-bay they have 3.2 on real links and 4.8 on fair ones.

On lantern-bay with bursts of 50 ms at 10%, the chosen numbers gave 4.25, and the model's 4.27. A sender with one bad child probably needs less than one with many, which one price cannot say.

## Fewer epochs for the reserve

Each pass over the reserve stopped at 60 rows, and was an epoch. On lantern-bay with real links a first plan was followed by six, and a failure by up to five. With no cap and three passes an epoch there are four, and up to two.
A pass that gives up after 40 failures instead of 8 closed more gaps, but took nine epochs.
Most plans in that weather are repairs, 27 of 41 in a minute, made because a link was taken for down or its loss had moved.

## The rules in 0.5.0

A link that loses over 20% and at most 60% is *weak*. Plans use one only where nothing better reaches a relay. Access points behind it get the base layer where there is
airtime for it, and upper layers only from airtime that nobody else needs. Promise 4 does not cover them, and the lowest rate leaves them out.
When a twentieth of the city falls behind weak links, the others' rate is not raised with its slots for 12 s.
A measured link counts as weak while rounding or chance can explain the rest of its loss, so up to about 70%.
