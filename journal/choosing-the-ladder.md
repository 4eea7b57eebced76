# Choosing the ladder, and what the reserve may cost

**Problem.** lantern-bay had room for 12 slots a sender and whole layers used 9. The first plan must find the most slots that
reach everyone who asks, and standbys and rings want the same airtime.

"Slots" below is what one sender of the floor takes: 12 is 4.8 Mbps. All runs were on a busy machine.

## One chain of ladders

The search looks only at ladders that are whole from the base up, with the next layer thinned and those above it at one slot.
That is one number to raise, a slot at a time, each try starting from the last success. Thinning a lower layer for the sake of a
higher one would cut those who ask for just the lower one. Layers above the floor start at one slot because rates are compared
from the lowest up. On nycmesh that leaves 665 access points without layer 4 where whole layers left 816, and lowers the mean from 1.90 to 1.86 Mbps.

## Where the thirteenth slot came from

What limits a city is a small integer, the senders in its fullest crowd: 9 senders allow 12 slots, and 8 allow 13 or 14. So I
was wrong to expect fewer control slots to buy the rate. A cycle of 16 frames frees 4 slots of the frame, which is room for standbys and for
the colouring, but 9 senders of 13 slots still need 117 of 116.

With 9 senders such a crowd is over by one slot, and the price of one slot was too small to move anybody. Tries of 3 s on one
thread, for every access point:

| Annealer | lantern-bay at 13 | three-gates at 13 | harbor-district at 14 | lantern-bay-tight at 10 |
|---|---|---|---|---|
| As it was | 0 of 3 | 0 of 3 | 3 of 3 | 2 of 3 |
| A toll for any excess, higher prices, more heat | 0 of 6 | 1 of 6 | 5 of 6 | 5 of 6 |
| The same, and interfering senders repel each other | 2 to 3 of 6 | 1 to 2 of 6 | 4 to 6 of 6 | 5 of 6 |

Without repulsion, many tries cleared every crowd and then found no colouring. Filling a stuck district with senders and annealing
it again was worse (0 or 1 of 12 on the two large cities). Penalising the senders that lacked slots changed nothing. Success is
quick or never, so four threads matter: the 10 s plan reached 13 slots on both cities in 3 of 3 seeds.

## The reserve never costs a slot

lantern-bay's festival, simulated once from each first plan, with the controller and repairs of 38d1884:

| First plan | Worst-served Mbps | Worst 5 s | Longest outage, s | Slots during the run |
|---|---|---|---|---|
| 11 slots, with rings | 4.40 | 3.41 | 0.76 | 11 |
| 12 slots, with the reserve that fits | 4.15 | 2.79 | 0.73 | 10 to 12 |
| 13 slots for everyone, the same | 4.54 | 3.04 | 0.72 | 11 to 13 |
| 13 slots for those who ask, and 9 for the rest | 4.73 | 3.08 | 0.71 | 11 to 13 |
| 12 slots, annealed with its rings kept closed (a4722c3), two seeds | 3.99, 4.51 | 0.84, 1.29 | 1.20, 1.52 | 6 to 12 |

One run each cannot separate the middle rows, but nothing that gave up a slot beat 13. I had expected the plan for askers only to
suffer under the festival's churn, and it did not. So askers come first, in quiet cities and busy ones alike.

Rings do pay when they are free: the floor took about 2 s to come back after a trunk failure, and with rings two failures of three
cost nothing. That is why I built a search that keeps them closed while it climbs. It reached 12 slots with full rings in under
a second, and I took it for a clear gain. In the festival it rode out the first failure, but after the others the floor took 5 to 10 s to return, with up to 744 rows changed. My guess is that its long thin
loops (two such trees were 45 and 60 hops deep) leave no room and no short way round. It also cost metro its fourth whole layer, for lack of time.

Moving the backbone to make room for the trunk's standbys (8080455) shrank the largest exposed branch in none of 18 searches.
Where a crowd is exactly full, no standby fits.

**The price.** At the top rung 20 to 120 senders of a 900-relay city have no standby. The largest branch that one of them darkens
is usually under 70 relays, but was 392 of 400 in one drawn grid. Repairs also change more rows in a packed frame: a median of 22
against 4 on one city of 400 relays. Depth is still not in the objective.

## Lossy links

The annealer treats all links alike, so it is simply not given links above a limit, unless a relay has no better way. Each relay's
load includes the slots that its losses would need. The sum of `floor_mbps` over 18 lossy meshes (150 steps; higher is better):

| Limit | 3% | 5% | 7% | 10% | 20% | Chosen for each mesh by a greedy backbone's crowding (708201d) |
|---|---|---|---|---|---|---|
| Sum | 61.6 | 71.2 | 72.4 | 64.8 | 64.0 | 66.8 |

The clever choice lost to a constant. 7% is about where a layer's spare room stops covering the loss, so it should move if the
encoder's fill does. On 12 of those meshes at 5%, sizing a sender for all its neighbours gave 42.4, for a third of them 48.4, and
leaving the sizing until after the search 46.4. That last way lost a slot on harbor-district at 8% (3.2 against 3.6).
