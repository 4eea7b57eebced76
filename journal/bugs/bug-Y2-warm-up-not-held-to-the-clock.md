# Y2: the audit did not hold the warm-up to the wall clock

**Found by** the first build's own notes. Release 0.2.0 did the same.

**Cause.** The pace was judged only from the first counted frame, though the promises hold from launch.

**Fix.** A standstill of over 3 s is a breach from frame 0. A launch that takes over 10 s by the wall clock, with the air below 0.9 of real time, makes promise 4 *not shown*.

**Not chosen.** Putting the warm-up into `real_time_factor`. That figure says whether the counted span's timings count, and a slow first second that is over within launch's allowance harms no viewer.

**Tests.** The last two in `tests/audit/test_pacing.py`.

**Cost.** None.
