# W607: the air's front port answered by the founding mesh while its command restarted

**Found by** a tester, a model, on real processes. An added access point got 404, and a moved one a loop of redirects.

**Cause.** The fix of bug W112 gave a memory only to the relay machines' front ports.

**Fix.** The air's has the same, and follows the deputy's ledger too, since its machine may be an empty one.

**Test.** The one named W607 in `tests/faults/test_deputy_conductor.py`.
