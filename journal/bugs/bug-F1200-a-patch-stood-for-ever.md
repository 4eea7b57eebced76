# F1200: a patch stood for ever round a relay that nothing can light

**Found by** reading [the new rule for the rescue](../the-size-of-the-trouble.md) again. It was in no release.

**Cause.** A relay was given up only once a rescue had failed it. Small trouble now calls none, so its urgent patch stayed, and the leader improves no plan under a patch.

**Fix.** A relay that is still overdue 3 s after its patch is given up too, until it has had video.

**Test.** `test_f1200_...` in tests/controller/test_size_of_the_trouble.py.
