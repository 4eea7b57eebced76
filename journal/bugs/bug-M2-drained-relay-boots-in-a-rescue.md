# M2: a drained relay that boots during a rescue sends video

**Open.** A drain is to last through any restart. A relay has no disk, and the rescue needs no table, so one that boots then sends the base layer until its row comes. Making every relay wait for its row would slow each reboot of the city.

Both judges at first allowed 3 s for this. The independent checker, a model, found that the allowance followed any time out of reach, so a mutant that ignored drains passed both. The allowance is gone.
It also found the worst case: with no controller, a restarted head-end has no rows to give, so after a reboot of every relay the drained one sent video for the 11 s that the run had left.

Test: `test_m2_a_drained_relay_that_boots_in_a_rescue_sends_no_video` in `tests/simulation/test_maintenance.py`.
