# W3: the audit could miss a break, and the outside checker's allowances had no tests

**Found by** the project's own trial, in which 4 of 200 planted losses were not blamed, and by outside checks of 0.2.0, by models.

**Cause.** The record does not show a gateway's cable, so the audit took a gateway's word for up to 1 s. In the test, an outage of 3.96 s was reported as 3.05 s.

**Fix.** A gateway had a picture by the time that any relay had heard it. Its break is now dated from then. The 1 s remains only for whether it is blamed for lying.

**The 4 of 200** are losses within 0.1 s of a keyframe. They were never left out of the figures or of promise 4, which the test now shows. They are only not called a false claim, since a relay dates its rows by its own clock.

The first build of 0.3.0 planted a case on each side of the outside checker's allowances.

**Tests.** `tests/audit/test_hidden_breaks.py` and `tests/outside/test_allowances.py`.

**Cost.** A gateway with a slower cable than the others may have its break dated early by the difference.
