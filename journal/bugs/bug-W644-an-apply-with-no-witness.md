# W644: an `apply` failed the audit while the head-end and a controller were down (open)

**Found by** a tester, a model, on real processes. 7de563e passed.

**Cause.** W100 wants an `apply` stored within 3 s of a majority. The store, as documented, commits nothing in that state.

**Fix.** The contract has no such exception, so the wait is *not judged*. The `apply` must run 3 s after the head-end's return.

**Still open.** The contract wants it in force or refused, and the outside checker still fails the run.

**Weighed.** Refusing it would meet the contract, but would lose an order that 7de563e carried out.

**Test.** The expected failure `test_w644_...` in tests/simulation/test_judges_excuses.py.
