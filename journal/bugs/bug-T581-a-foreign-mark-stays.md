# T581: a foreign disk that joined a working store kept its mark

**Found by** a tester, a model, by reading. Shown on real store processes: a disk of a later store of five controllers joined a store of three, and served.
The next start refused with "the store had 5 controllers", though all three disks were good. By the rules, a foreign revision or number of head-ends in the mark also made every founding by a majority wait.

**Cause.** A mark only rose, and kept the counts of its highest generation.

**A wrong guess** was that such a mark could overrule the others. It cannot: the seed is chosen by `salvage` alone, and marks only forbid a founding or raise its generation.
The opposite was true, and lost data: [D580](bug-D580-a-rehearsal-overrules-the-marks.md).

**Fix.** An admission proves that the cluster works, and so that no later one of its line has written. The newcomer's mark then takes the cluster's counts, and drops a revision of any later cluster.
It keeps its generation, which may be that of a founding that failed, and does no harm.

**Tests.** `test_t581_…` in tests/store/test_foreign_marks.py. The one on real processes failed without the fix.
