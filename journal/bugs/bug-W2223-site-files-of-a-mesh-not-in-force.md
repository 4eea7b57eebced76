# W2223: the page handed out site files of a mesh that was not in force

**Found by** a tester, a model, on real processes of 0.5.0, after an `apply` on a full disk, and after another folder was copied over the page's.

**Cause.** The page compared what it would write with what `applied.json` implied, and never with the files.

**Fix.** The fixes of W2033 and G2012 had cured it already: the page compares with the files on the disk, and again whenever one is replaced. Neither script showed it any more. Since F2222 the page also replaces its files only once all fit. This cost nothing more.

**Test.** The one named W2223 in tests/standalone/test_failed_setup.py.
