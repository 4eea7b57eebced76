# One way to fit slots, and one to find standbys

**Problem.** The first plan and the running planner each had their own slot fitting and their own standbys.

**Slots.** Repairs moved slots by chains of up to 12 displacements. They now run the first plan's eviction search on the senders round the one that needs room. The caller says what each slot is first worth to its holder.

Means over up to 50 single deaths in each of five clean cities, from the same plans:

| Fitting | Lowest rate after the repair, Mbps | Rows changed |
|---|---|---|
| Chains | 4.89 | 8.8 |
| Evictions, with one worth for all of a sender's slots | 4.93 | 12.5 |
| Evictions, with a worth for each slot | 4.89 | 8.9 |

My first count of rows favoured the second, because it also counted rows that only gave up a spare slot. The audit does not, and a test caught it. Taking a slot from a layer that cannot spare one makes its holder
relabel another, which does change the row.

**Standbys.** The first plan tried every sender's failure by depth, and built bridges that close long rings. The running planner took the unguarded failures from the dominators, and laid the cheapest path.
planner/standbys.py takes the failures from the dominators, worst first, and builds the bridges. Each caller gives it a function that finds the slots.

| Gaps in the base layer's standbys, in first plans with two seeds | Before | Now |
|---|---|---|
| old-town | 10, 10 | 2, 2 |
| harbor-district | 95, 55 | 111, 51 |
| lantern-bay | 1,733, 12 | 1,453, 31 |
| three-gates | 603, 0 | 406, 0 |
| metropolis-4k | 6, 0 | 2, 0 |

Every plan had the same rate as before. Over nights of 20 to 40 failures the median gaps went from 81 to 74 in old-town, from 215 to 338 in harbor-district, and from 47 to 85 in a river city of 500 relays, with settled rates alike.
Those nights began from different plans and were run once, so the running planner may guard a little less than it did. A ring can now add at most two senders at a time.

**Size.** With [the new price of loss](planning-for-loss.md), the planner went from 5,590 lines and 140 constants to 5,578 and 131. That leaves out users' own schedulers and utilities, which were added beside it.

**The two callers.** The first plan and the repairs each cut their senders' interference out of the city's graph in their own way. `slots.rivals_among` now does that for both. In five cities, clean and lossy,
the first plan, twelve repairs and three improvements came out the same, byte for byte.

Each caller still has a few lines of its own for slots and for standbys, and those cannot be joined without changing the plans. The first plan takes the lowest free slot and may recolour the whole city,
because no row is on the air yet. A repair takes the slot that the fewest neighbours could use, and pays for each row that it changes.
