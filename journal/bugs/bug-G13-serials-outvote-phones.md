# G13: serial numbers after a word outvoted real phone numbers

**Found by** an independent tester, a model, who tried the fix of G12 with `import`. It came from that fix.

**Cause.** Digits after a word joined the vote on bare digits of their length, so five ids like `ubnt0000000001` kept three phones in the mesh.

**Fix.** Each kind has its own vote. That still let them outvote `anna2125550123`, so digits that follow the same text, such as `ubnt` or `ubnt-`, now also vote apart from the rest. Either vote is enough to replace an id.

**Test.** `test_g13_…` in tests/maps/test_weak_evidence.py, which failed without the fix.

**Cost.** A lone serial number that could be dialled is replaced, with a note, where another series used to save it. A phone still stays among serial numbers that follow the very same text, or that each follow a different one: nothing tells it from them (J10).
