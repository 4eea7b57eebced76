# Two airs, and what a node takes from one to the other

A hub that is cut off plays on, since it cannot tell that from the others' death. So a split can have an air on each side. [The first design](deputy-hubs.md) saw that no node is in both at once, and missed that nodes pass from one to the other.
They bring a time, a clock and leases with them, and the head-end's cable joins the two airs besides.

| Option | Verdict |
|---|---|
| A hub plays only with a majority | There is then one air. But the stream must outlive the controllers, which are most of a small cluster's voters. |
| The air that is further on wins | It may be gone, with only a head-end left that has lived in it. |
| Air time follows the wall clock | The air slows down on a busy machine by design, so the two would part again. |
| **The newest hub wins, and takes in each node's past** | Chosen: [D104](bugs/bug-D104-air-time-goes-back.md) and [D105](bugs/bug-D105-a-running-clock-steps.md). The same past lets an air [begin again with no copy](bugs/bug-T110-only-shard-dies-under-a-deputy.md). |

## The model

`tests/air/virtual_machines.py` gives each process an event loop that is stepped by hand, a virtual clock and a network that can be cut. The production hub, deputy, seat, shard, voter and air run on it.
A history has twelve random splits, partial cuts, freezes, power losses and kills, with one to three relay machines and one or two districts. Every node checks its own time and clock at each frame, and at the end all must be in one air.
`MACHINE_SEEDS=400 pytest tests/air/test_who_runs_the_air.py` runs more than the usual 20. It found [T220](bugs/bug-T220-district-that-nobody-played.md).

It is random, and not exhaustive. It has no keepers, no video and only a stand-in for the conductor, so tests of real processes cover those.

Three more random histories ran on real processes in network namespaces, with five episodes each and one group of relays. All healed, with no collision. One audit found a true standstill, in which the command was stopped while no side of a split had a majority.

`test_z103_` bounds a takeover at 1 s of virtual time. `test_a_second_deputy_follows_the_first`, which had failed once for no known cause, passed 6 of 6 times beside other clusters, so that failure was not traced.
