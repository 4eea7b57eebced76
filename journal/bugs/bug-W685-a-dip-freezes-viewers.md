# W685: a dip that still carries the base layer freezes viewers (open)

**Found by** an independent tester, a model, on real processes. A gateway's line fell to 1 Mbps for 0.6 s, and viewers froze for 0.8 s. After 20 s all layers flowed, and `/status` still called the line thin.

**Cause**, from reading the code. The upper layers flood the line, which is then left to drain, and the base layer's packets of that time are dropped.
The last step, above all the layers, is the one that failed, so it waits a minute for its next trial. Until then the feed has a cap.

**No fix was tried.**

**Test.** `test_w685_…` in tests/head_end/test_dips.py is a strict expected failure. It shows a freeze of 0.77 s, and bounds it at 1.5 s. The label has no test.
