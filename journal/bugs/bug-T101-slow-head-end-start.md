# T101: a head-end starts slowly on busy cores (partly open)

**Found by.** An independent tester, a model.

**How it showed.** A restart took 3 to 4 s in 2 of 13 tries.

**Cause.** Opening the encoders touches 120,000 pages, and the first picture so needs 0.5 s of a core ([slow-head-end-start.md](../slow-head-end-start.md)).

**A partial fix.** The layers' encoders now open at once, each on its own thread, so together they get a larger share of busy cores. On two cores beside eight busy loops, on a shared machine,
the studio's first picture came after 2.8 to 4.5 s before (median 3.3, 8 tries), and 1.6 to 6.3 s after (median 2.2, 12 tries, of which two were over 3 s). No whole restart was timed.

**What is left.** The work is the same, so a head-end that is held to a tenth of a core is no quicker. Huge pages cut the faults to 4,600, but the opening then took 0.45 and 0.78 s against 0.41 and 0.46 s, since the pages must still be cleared. What is left to try is a spare process with its encoders open, for about 500 MB. A second head-end already is one.

**Tests.** `tests/head_end/test_slow_start.py` has one that failed without the partial fix, and the expected failure.
