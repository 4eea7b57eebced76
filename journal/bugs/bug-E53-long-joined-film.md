# E53: a long film of joined recordings showed the slate at every start

**Found by** an independent tester, a model, who tried E40's fix on real processes. With two hours of film, each restart of the head-end cost 8 to 9 s.

**Cause.** E40's fix reads a spliced file through, for its length and again for the place.

**Fix.** That is done only for a film of up to about ten minutes, as judged by the samples. For a longer one the slate is worse than the jump, so E40 is open again there.

**Test.** `test_e53_…` in tests/sources/test_late_starts.py, which failed without the fix.

**Cost.** A hand-over jumps in long joined recordings. Finding each splice by its byte would cure both, and was not built.

That was built later, and replaced this fix: see [E40](bug-E40-misstated-length.md).
