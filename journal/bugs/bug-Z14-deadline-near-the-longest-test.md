# Z14: the deadline for a hung test was close to the longest sound one

**Found by** a developer, a model, in the durations of three runs. The longest simulation took 313, 352 and 390 s, against a deadline of 600 s. No run has failed by it, but a machine 1.6 times as slow would.

**Fix.** The deadline is 20 minutes. It only guards against hangs, and no test's own limits changed.

**Test.** None of its own: tests/test_deadlines.py tests the mechanism. **Cost.** A hang takes 10 minutes more to be named.
