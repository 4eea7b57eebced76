# Adding roofs, links and gateways while the show runs

**Problem.** [Revisions](revisions.md) existed, but `apply` refused them. A relay learnt its neighbours only at boot, the rescue missed a roof that hung on a leaf, and the air, the beliefs and the head-ends were sized once.

## How a relay learns of a neighbour

| Option | Verdict |
|---|---|
| By hearing it | Reports name a neighbour by its place, and the leader could not know the order of hearing. Nor could a relay report a link that it has never heard. |
| A flood of its own for revisions | A relay has no disk, so it would need a second way to fetch after a reboot. |
| **In its row, for good** | Kept. The table already reaches everybody, outlives reboots, and is tied to an epoch. It costs about 10 bytes in each row that has one. |

The same *amendment* then gave two things for nothing: rescue slots for a leaf, and a turn for an island that a new link joins. Without it the island's relays would have to be installed again.

A radio used to name a sender by its port. A new link shifts the ports, which would also have mixed two neighbours' readings in one fit of the clock. It now gives the sender's number.
A founder that reboots may hear only neighbours that it does not know, so a stranger may be its next hop until its row comes.

## Gateways are arbiters, so adding one changes the quorums

"All the gateways" and "most controllers and one gateway" meet only if both head-ends know the same gateways. One that has restarted knows the founders, while the other may hold the controllers and the new one.
Letting only founders arbitrate is safe, but the show would stop with the standby once the founders had been removed. So there are four rules, and `tests/messages/test_growth_model.py` breaks the last three in turn:

1. An added gateway is started only once its epoch has been on the air.
2. The active head-end counts it from the first frame of that epoch. Counting from the commit would deadlock if the majority and the standby were lost in between.
3. The legacy names it, and a candidate adds what any grant names before it counts.
4. One that has no legacy stands down if its first commit names a gateway that is news.

A lone head-end's stopgap had the same hole. Feeds and vouchers now carry the number of gateways.

## The air

New radios exist from the `apply`, and their links are marked unbuilt. The air opens them itself in the first frame for which any order carries the epoch, so every replica agrees without a timed command.
Each step builds the districts again and copies the radios' memory. At 900 relays that takes 35 to 40 ms for a district, and admitting the change 85 ms, on a loaded machine.

## The plan

A link with no report counts as up, so the leader would have sent a trunk through a roof that was still off. New links are now *doubtful*, as an inherited one is, until either end reports.

A new turn takes its slot from a few senders, and a new roof often needs a new sender. `planner/widening.py` tries free slots and then a window. Of 24 single changes to lantern-bay's first plan, 8 thinned the ladder
when a repair served the newcomer, and 7 when the window did. I had expected the window to save most. The search wins the slot back in 1.3 to 2 s.

The larger cost was elsewhere. Each `apply` began a fresh policy, which forgot the search's lead and took the doubtful links for a failure. In the festival with ten changes the 13th slot was then
lost from the first cut until the mend, for 44 s. The search now goes on where it was.

`python -m benchmarks.growth` on lantern-bay's festival, one run each. The first figure is the worst-served rate of those there from launch, and the second counts the new access points too.

| Version | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| A fresh policy at each change | 4.83, 4.52 | | |
| The window for newcomers, and the search keeps its lead | 4.81, 4.65 | 5.00, 5.00 | 4.94, 4.73 |
| A search under way also ends, and its plan is widened | 5.00, 4.25 | | 4.88, 4.66 |
| The final mesh, set up afresh | 5.18 (with the first line's code) | | 5.16 |

**The aim of 2% is missed:** the cost is 3 to 5%, or 10 to 18% with the new access points. These runs cannot tell the versions apart. What they show is that the 13th slot now comes back after the first cut in both seeds, and did not before.
The rest is about 1.5 s of a thinner ladder for each roof that needs a new sender, and slower searches after the failures that changes follow closely.

The new access points' figure has another cause. A roof that has just booted plays with almost no delay, and takes 25 s to ease back. So a trunk failure that others ride out cost one such roof its upper layers for 3 s of its 19.

## Replacing the only path

With removal and addition in one epoch, those behind the old roof waited while the new one booted. Holding the drain back inside the controller would make `meshes/N.json` untrue.
So the desk orders two meshes, and only where some access point would otherwise depend on a link that has not yet run for 0.8 s.

## What the judges found

The outside checker had skipped the report's figures after any `apply`. With them it found two faults in the audit. A moved access point counted as a raise that was never met,
and one that was removed and put back in a single frame kept its viewers. The swarm found a crash in the corridors when a new gateway asked for its page.
It also found a false breach of promise 3 that needs no growth (seeds 128 and 134): a relay dates its rows ahead, so one that was restarted within a few frames of its kill inherited its last life's claim. The record now takes such a row back.

## What is left

- Making an installed relay a gateway, moving it, or changing a link's `link_loss` is refused. The first two need that relay to be set up again; adding it under a new id does that.
- An `apply` waits for the end of a rescue.
- After a reboot a leaf uses its added rescue slots only once it has its row. While a restarted head-end has no commit, nobody may be able to give it that.
- The birth epoch does not tell two lineages of one founding mesh apart, as could arise if the whole store were lost while added roofs stayed on.

## Found late, and fixed

- The audit counted the access point of a roof that had yet to start as stranded by a drain.
- An added gateway's line started with the base layer alone, as after a head-end's restart, and took 4.5 s to carry all layers (`swarm --growth`, seeds 506 and 510).

## The rules in 0.5.0

| Change | What happens |
|---|---|
| An access point is added or changed | It is served as soon as that is stored and any new roof has started, from what its relay already hears. |
| An access point is moved or removed | Its viewers are disconnected, and those who come back are sent to its new relay. |
| A roof, gateway or link is added | The roof is started once a plan for it is on the air. No other relay is set up again. |
| A roof becomes a gateway | It is fed by radio until its cable carries video. It is not restarted. |
| A gateway becomes an ordinary roof | Its cable is pulled once a plan feeds it by radio. |
| A link's `link_loss` is changed | The link loses that much from then on, as after a `loss` event, and the next plan allows for it. |
| A roof or link is removed | It is stopped once the plan has routed round it. It still counts as interfering. A drained roof is still drained if it is put back. |

An `apply` passes through these states, which are kept in the store:

| State | What stands | It ends when |
|---|---|---|
| Proving | Both the old roofs, links and cables and the new. Only a file that adds and removes has this state. | Relays report that the new ones work, a new cable has carried the video with no queue, and a plan without the old ones serves everybody. |
| Unconfirmed | The new mesh | The air's command has read that in the store, and has said so. |
| Done | The new mesh, for good | |

If an `apply` is not in force after 3 s with a majority, it is **taken back** and refused, with any `apply` that came after it. The earlier mesh and its guarantees then stand again. Viewers are moved or disconnected only once the new paths are proven and the new roofs have started.
The leader also takes back one whose sender has gone before confirming it. A new cable that is too thin for the whole stream may not be proven in time, so add that gateway first, and remove the old one a few seconds later.

A dry run plans with the cluster's own options. With two head-ends, moving the cable while no gateway runs may need both.
