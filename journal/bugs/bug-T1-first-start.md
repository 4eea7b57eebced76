# T1: a new cluster does not start with two of three controllers (a limit: the wait is necessary)

**Found by** two independent testers, both models. The documents promised a start with a majority.

**Why it must wait.** Controllers A and B are up with empty disks, the head-end has just booted, and C is silent. Two histories lead here:

1. Nothing has ever run.
2. B and C committed epoch 7 while A was away, or before it ever had a commit. B then lost its disk, the head-end lost power, and C was cut off.

A, B and the head-end hold the same bytes in both, and hear the same. So whatever they do in the first they do in the second, and there a start commits epoch 1
again. Only one disk of three has been lost, so that breaks promise 2.

**Tried on paper.** A token from `setup` that says "new" is in the cluster folder, which is copied to a replacement machine too. The air's record can be absent
in the second history as well. An option to force a start would be the operator's word in place of a proof, and starting C with an empty folder on any machine already is that.

**What changed.** The run goes on waiting and does not exit, the log and the page name C, and the documents say that a first start needs every controller.

**Tests.** In `tests/store/test_necessary_waits.py`, one plays the second history and sees the commit survive, and another plays the first: the store waits, names C, and starts when C comes.
