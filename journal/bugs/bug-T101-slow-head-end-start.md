# T101: a head-end starts slowly on busy cores (open)

**Found by.** An independent tester, a model.

**How it showed.** A restart took 3 to 4 s in 2 of 13 tries.

**Cause.** Opening the encoders touches 120,000 pages, and the first picture so needs 0.5 s of a core ([slow-head-end-start.md](../slow-head-end-start.md)).

**Fix.** None yet. Huge pages cut the faults to 4,600, but the opening then took 0.45 and 0.78 s against 0.41 and 0.46 s, since the pages must still be cleared. What is left to try is a spare process with its encoders open, for about 500 MB. A second head-end already is one.

**Tests.** `tests/head_end/test_slow_start.py` is its expected failure.
