# New roofs in a running cluster

**Problem.** Every process was forked with the mesh in `mesh.json`, and every machine checks that its folder agrees with the air's. A new roof needs a keeper, a shard, a viewer server and a port, with no other viewer disconnected.

| Question | Chosen | Not built, and why |
|---|---|---|
| Where its place is kept | Nowhere. Its group is its nearest neighbour's, as its district is, so no shard gains a district. Its port is the next above the cluster's. | Rewriting each machine's folder: one that is away would be refused when it came back. |
| Its viewer server | The launcher forks one more for each `apply` and group. A restart gathers them forty to a server again. | Adding a port to a running server needs a line to it, and a successor that remembers. A spare server in each group costs every city that never grows. |
| Which shard owns it | Each takes any number above the founders' that dials it. | Telling a restarted shard before its snapshot. The price is an unread inbox in each other shard of that district. |
| What the page does | It takes the new mesh in place. | Reloading, as before, lost the video, the camera and the credential at each change. |

## What went wrong

- A restarted run opens its record with the last run's plan, which had more rows than the record's mesh.
- A conductor that joins a show knows of added roofs only once it has read the store. Their keepers' rosters and notes come sooner, so it keeps those until then.
- It also read the show's commits from the first, and would have carried out every old order again. It now begins with the one that is on the air.

## Room where only links interfere

In grenoble a new roof brings old relays within two links of each other, and they shared turns. So the installation is now coloured as if `interference_m` were longer. Its median link is 360 m.

| As if it were | Cycle, frames | Control slots | Rescue slots of 50 relays | Of 100 roofs, fit | Of 20 rows of ten |
|---|---|---|---|---|---|
| 1 m | 9 | 2 | 200 | 27 | 0 |
| 720 m | 9 | 2 | 200 | 46 | 0 |
| **1,010 m** | 12 | 2 | 200 | 100 | 9 |
| 1,500 m | 12 | 3 | 173 | 100 | 10 |
| Everywhere | 13 | 4 | 113 | 100 | 15 |

I expected the last to fit every row. But the newcomers took turns that later newcomers made clash. Choosing theirs by the longer range too made all of ten rows fit at 1,010 m.
The wider colouring is used only where it costs no slot. Its range is twice the reach that the benchmark draws links within, so longer links can still be refused there.

## Ten changes in a minute

`benchmarks/changes.py`, one simulation each. The aim was a cost under 2%, and both miss it.

| | All access points, Mbps | Those there from launch | On the final mesh |
|---|---|---|---|
| old-town, before the search outlasted an `apply` | 5.36 | 5.55 | 5.82 |
| lantern-bay | 4.77 | 4.91 | 5.06 |

The worst-served is a new access point in both. In old-town its first 0.6 s without a picture count against only 15 s. In lantern-bay one was on three layers or fewer for 2 s after a trunk died, and another began with 2 s on one or two layers, which was not traced.
Planning a new roof's upper layers before it is switched on is untried. One new roof also thinned the ladder by two slots for 1.5 s.
