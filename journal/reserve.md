# What to hold back for failures

**Problem.** In a plan without a reserve about 170 of lantern-bay's 200 senders each darken somebody by dying. The first
greedy planner (7c4dc8c) added a standby wherever a relay heard only one sender, and fell from floor 4 to 3.

**Order.** The floor comes first. Then the backbone is pressed into as few slots as will hold it (81 to 84 of 112 on lantern-bay),
so that what is left is free everywhere, and only then are standbys added. Each failure is tried in turn and bridged where it
darkens; preferring bridges that land deep in the dark branch needs about 130 standbys.

## Reserve against floor, and rings

`simulate`, the festival scenario, one run of each; no promise was broken. The relay and repair code was that of 26fc005.

| City | Plan | Worst-served Mbps | Longest outage, s | Rows changed in three failures |
|---|---|---|---|---|
| lantern-bay-tight | floor 3 (greedy backbone), standbys | 1.90 | 0.85 | 21, 3, 3 |
| lantern-bay-tight | floor 4, standbys, almost no rings or spare slots | 3.37 | 1.20 | 26, 7, 3 |
| lantern-bay | floor 4, standbys | 3.40 | 1.16 | 25, 6, 14 |
| lantern-bay | the same, rings where over 1 relay in 30 is at stake | 3.53 | 0.75 | 14, 22, 26 |
| lantern-bay | the same, 1 in 200 | 3.48 | 0.69 | 12, 20, 8 |

I expected to have to give up standbys for floor 4 on lantern-bay-tight. Both fit: the backbone presses into about 104 slots.
They do compete on nycmesh (16 senders stay exposed) and on metro (about 950), and there the floor wins, since a lower floor
costs all the time and a failure about a second.

Base standbys keep the picture, but the whole branch still drops to 0.4 Mbps until the repair, and the busiest relay has most of
the city below it. Relays take any layer from any neighbour, so about 20 more senders of the whole floor close the trunk into
rings. More rings than that gained nothing that one run could show.

**The price is the top layer.** Rings crowd the gateway, through which layer 5 must also pass. With the reserve 508 to 596 of lantern-bay's
614 askers go without it (132 to 152 without the reserve), and on old-town and harbor-district all do, where a greedy backbone with
standbys serves some. In the calm scenario no raise to layer 5 was granted. The worst-served rate is the goal, so rings stay.

## What did not help

- **Short cuts** (d26f936), base senders added only to save control hops: the base was already 17 to 21 hops deep in cities of
  radius 15 to 17, and up to 11 more senders saved 0 to 2.
- **Finding slots for all standbys at once**, then cutting back (94d844f): exposed senders were 0 and 0 on lantern-bay-tight,
  14 and 16 on nycmesh, 1,019 and 945 on metro. One at a time is simpler.

Since layers can be thinned, rings take only the airtime that is left over: see choosing-the-ladder.md.
