# Z863: three tests have failed on few or shared cores (open)

**Found by** the developers, who are models. No cause is known, and the three may be unrelated.

- `make test` on two cores took 124 minutes at 46d130b0, while the machine's other cores were busy. One test failed: `test_a_frozen_machine_is_left_behind_and_comes_back[head-end]`.
- With Z860's fix, the trial's test failed 2 of 4 times on two cores beside a load on memory, as the store kept losing its majority. It passed 7 of 7 on three. Without that fix it passed 2 of 2, an hour later, so the fix is not ruled out.
- `test_e1_a_track_that_begins_late_over_rtmp_is_played[mp3]` failed once with an OSError, among six workers on a shared machine.
