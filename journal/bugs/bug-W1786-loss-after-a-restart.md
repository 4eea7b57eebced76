# W1786: after a rolling restart, the page shows loss on a sound link

**Found by** a model as tester, in two of two runs on loopback. The page stayed degraded for over 30 s, with 18% loss one way on a leaf's backhaul link. Its viewers had every layer.

**Cause.** The first guess, that packets sent during the restart counted as lost, was wrong. A boot number repeated; [W2030](bug-W2030-false-loss.md) has the fix and the test.
