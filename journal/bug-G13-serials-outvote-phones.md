# G13: serial numbers after a word outvoted real phone numbers

**Found by** an independent tester, a model, who tried the fix of G12 with `import`. It came from that fix.

**Cause.** Digits after a word joined the vote on bare digits of their length, so five ids like `ubnt0000000001` kept three phones in the mesh.

**Fix.** Each kind has its own vote.

**Test.** `test_g13_…` in tests/maps/test_weak_evidence.py, which failed without the fix.

**Cost.** Such serial numbers still outvote a phone that also follows a word, as bare ones do a bare phone (J10).
