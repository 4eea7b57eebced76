# W901: a move that the next replaced is called late

**Found by** a model, in the simulator, while it fixed W823.

**How it shows.** The only cable is moved five times, 0.5 s apart. The second replaces the first, and is on the air 1.9 s after the first was ordered. But at 3 s an old path stands for the fifth, and `audit` reports `apply-not-in-force`. Nobody loses video.

**Cause.** An `apply` passed if its own mesh came and went, or if a later one's was in force at the deadline. It did not pass if a later one's came and went.

**Fix.** In both judges an `apply` also passes if the mesh of one that replaced it was in force at some time between that one's own order and the first one's deadline. The last that was ordered by then must still stand at the deadline, and each has a deadline of its own. This makes the judges kinder.

**Made strict again** by another model. That let an `apply` pass whose mesh came and was then lost altogether, if any other had been ordered before its deadline. Now the mesh in force at the deadline must be a later order's, beside old paths that only these orders have had. A planted record of such a loss passed both judges before, and fails both now.

**Not chosen.** To run every move in turn takes 1.2 s each, so later ones would be late.

**Tests.** `test_w901_...` in tests/simulation/test_moved_cables.py, and in test_judges_of_cables.py for moves that never came or were lost.
