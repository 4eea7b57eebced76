# W282: no judge wanted the base layer behind a weak link

**Found by** a reviewer, a model. An access point that had it for 3% of the time, in an empty frame, was "kept".

**Fix.** The audit has the clause `dark-behind-a-weak-link`: mostly dark for over 15 s with nothing failing, while there is a witness of room for all behind weak links, as for [guarantees](bug-M7-loss-hides-an-unmet-guarantee.md).
A long darkness with no witness, or among bursts, is listed as not judged. The outside checker has no such clause.

Eight honest runs of 40 s, at 25 to 60% loss, had the base for 95% of the time or more, and none was accused.

**Test.** `test_w282_...` in tests/simulation/test_judges_of_orders.py. **Cost.** None was measured.
