# F682: layers that a relay held back flashed at the next order

**Found by** an independent tester, a model, on real processes: five orders gave five layer changes, and `run` exited 1.

**Cause.** The hold ended as soon as the plan fell to it, while the delay still had 2.5 s of pictures with every layer.

**Fix.** It ends only with a rise that is allowed, or after a minute with no change.

**Test.** `test_f682_…` in tests/simulation/test_orders_in_time.py. **Cost.** None was seen.
