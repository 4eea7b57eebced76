# D16: renumbered controllers took their old folders for strangers' (the store's guard)

**Found by** an independent tester, a model, which ran `setup` again with the hosts in another order. Each machine found no folder of its new number,
and the store started at epoch 1. `setup` now keeps each host's number; this is the guard for a `cluster.json` that is edited by hand.

**Cause.** A controller looked only at the folder of its own number.

**Fix.** A founder that has heard everyone tells each how far their disks have got. One that has a folder beside its own which has got further keeps its
contents back, and the log and the page name that folder.

**Not built:** reading the neighbours at the start of a wait. Where roles share a folder, a neighbour is a live controller's, and what was read goes stale. For
the same reason the objection is no error: a second founder can meet the first one's fresh marks.

**Test.** `test_renumbered_controllers_wait_beside_their_old_folders_until_those_are_renamed`.

**Cost.** A founding with everyone reads the neighbours' files. A stray folder of 0.1.0 or 0.2.0 is noticed only if it is of a later cluster, or the others
hold nothing.
