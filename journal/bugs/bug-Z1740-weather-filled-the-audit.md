# Z1740: every change of loss stayed in the audit's memory

**Found by** its developer, a model, and listed as a known issue of 0.4.0.

**Cause.** Each was held four times: as the event that was read, as an action, as its link's loss, and as what it changed for blame. That came to 1,000 bytes and more. A rough night of 100 relays has 9 to 25 changes a second.

**Fix.** All four lists are `Timeline`s, which hold the frames and put the rest on disk in blocks. Checks that want only failures and orders have a list of their own, and no longer walk the weather. [The long shows](../long-shows.md) have the figures.

**Test.** tests/audit/test_long_runs.py, `test_z1740_a_change_of_loss_leaves_only_its_frame_in_memory`.

**Cost.** None that showed: the reports are the same byte for byte, and took no longer.
