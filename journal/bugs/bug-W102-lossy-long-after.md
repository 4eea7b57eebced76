# W102: links stay listed as lossy long after their loss has ended

**Found by** [the project's own measurement](../lossy-links-on-the-page.md).

**Cause.** An idle link carries 7 packets a second, and its listener remembers 100. So its rate faded slowly, and each step down was too small to be news.

**Fix.** A listener takes a loss to have ended once nine runs of it should have come and none has.

Old-town was simulated with 15% on every link for 20 s. These are the directions that were still listed afterwards:

| After, s | 4 | 8 | 12 | 16 | 28 |
|---|---|---|---|---|---|
| Before | 31 | 33 | 35 | 32 | 31 |
| Now | 15 | 20 | 5 | 0 | 0 |

An idle link cannot be cleared much sooner: ruling out 15% takes about 70 packets, which is 10 s.

**Test.** `test_w102_*` in tests/relay/test_scant_reports.py.
