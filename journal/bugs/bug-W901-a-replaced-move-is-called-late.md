# W901: a move that the next replaced is called late (open)

**Found by** a model, in the simulator, while it fixed W823.

**How it shows.** The only cable is moved five times, 0.5 s apart. The second replaces the first, and is on the air 1.9 s after the first was ordered. But at 3 s an old path stands for the fifth, and `audit` reports `apply-not-in-force`. Nobody loses video.

**Cause.** An `apply` passes if its own mesh came and went, or if a later one's is in force at the deadline. It does not pass if a later one's came and went.

**Weighed.** To run every move in turn takes 1.2 s each, so later ones would be late. The other cure is a kinder judge, for which a later apply's mesh counts if it ran within the 3 s, in an epoch newer than the one at the order. A second model agreed with that rule, but it has not been built.

**Test.** The expected failure in tests/simulation/test_moved_cables.py.
