# T18: two waits for an absent controller (a limit: both are necessary)

**Found in** the project's own documents.

**After a power cut of the head-end and most controllers.** A and C are up, B is silent, and no memory is left but perhaps C's. Two histories lead here:

1. Everything stopped at epoch 7, and A has its own disk.
2. C was cut off at epoch 7. A and B committed epoch 9, with the head-end as witness. Then came the power cut, and A returned with a copy of its disk from epoch 7.

A, C and the head-end hold the same bytes in both. Going on in the second loses epoch 9, though only one disk is old, which breaks promise 2. So they must wait in both.

A witness that wrote to its disk would tell the two apart, but only if that disk is never old. Nothing promises that: head-ends have no state, and are replaced and
restored freely, often on one machine with a controller. A restored machine would then lose a commit in silence.

**While the head-end and one controller are down.** Let A and B commit epoch 9 with neither C nor the head-end. Both lose power, A returns with its disk from epoch 7, and B stays
away. A, C and the head-end, whose memory is whole and says 7, now see just what they would if nothing had been committed. There the store is promised to go on. So
either that wait or this one must exist. It costs viewers nothing while the head-end is really down, since no epoch can air without it; one that is only cut off is reached another way (T37). The model's mutation `WitnessNotAwaited` finds the loss.

In both, the log and the page say for whom the store waits.

**Tests.** Two in `tests/store/test_necessary_waits.py` see the store wait, say for whom, and go on. `test_a_head_end_that_lost_power_too_proves_nothing` plays the second history above.
