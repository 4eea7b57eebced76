# W680: a second UDP sender took a slow one off the air

**Found by** an independent tester, a model, on real processes, with a camera of five pictures a second.

**Cause.** W622's fix let a newcomer in after 0.1 s of silence, which such a camera leaves after every picture.

**Fix.** The 0.1 s count from the end of the longest of the sender's recent pauses.

**Test.** `test_w680_…` in tests/sources/test_odd_senders.py.

**Cost.** The successor of a slow sender waits longer, up to the old second.
