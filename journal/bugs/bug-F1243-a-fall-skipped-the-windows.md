# F1243: a fall of the rate skipped the search in windows

**Found by** a diary of the leader's jobs in metropolis-4k's festival on real links. A slot came back in 1,500 rows, where some tens often do.

**Cause.** A fall sends the search back to its first style, which works in windows. Since [F1240's fix](bug-F1240-failures-voided-searches.md), the miss of a search that was already running then moved it on to the next.

**Fix.** A miss counts only if it was in the style that is due.

**What is left.** That search still has to end first, which takes over 2 s in such a city. See [tuning-the-search.md](../tuning-the-search.md).

**Test.** `tests/controller/test_improving.py`.
