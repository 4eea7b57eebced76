# W2822, F2823: a second removal had the first called safe

**Found by** a tester, a model, on real roofs over IP. While the way round of one `apply` was watched, a second removed an idle link. The first said at once that its roof might be switched off, and nothing was taken back when its way round failed. So it was when a drained roof was removed.

**Cause.** All removals shared one detour, which each change of the mesh began anew. By then the plan fed nobody through what had gone, so nobody was behind it. Sharing it also had a harmless `apply` taken back for another's failure.

**Fix.** Each `apply` has a detour of its own, and a drain keeps its own when its roof is removed.

**A first fix** stopped there, and the tester's scripts showed two more faults. The drain of a removed roof was taken back, but not its removal, so an `apply` now also answers for a watched drain of what it touches. And both commands said "has been taken back" when only one file had been, so a take-back now names the mesh that its `apply` found.

**Cost.** None.

**Tests.** `test_w2822_...` in tests/web/test_detours.py.
