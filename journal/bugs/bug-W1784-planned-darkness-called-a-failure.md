# W1784: the standalone page calls some planned darkness a failure

**Found by** a model as tester. A drained roof's restart was charged to "Video lost with no new failure", and not to maintenance. A roof that was added before the first video was shown as cut off, and not as starting.

**Cause.** Darkness was maintenance only while the roof was believed dead, which a quick restart, or that of a roof with one way in, never is. A roof counted as starting only once others had stated their releases.

**Fix.** A roof's [account](../running-totals.md) says whether its last darkness was its own start. That, or its silence, is maintenance while it is drained and for a few seconds after. In format 2 an added roof is starting until it has been heard.

**Tests.** Those named W1784 in `tests/standalone/test_tallies.py`.
