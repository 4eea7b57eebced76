# F1408: the heaviest downpour starves relays (open)

**Found by** `python -m benchmarks.disasters`: `downpour` 9400008 starves relays for 5.35 s. It took 7.45 s before [F1400 to F1405](../starving-relays.md), and 5.27 s just after them.

**Trace.** 58% of the links turn unusable, and the rest lose 17 or 20%. The rescue is called after 0.7 s, which is in time. But nearly every relay's newest base packet is then over 0.5 s old for 4 s, and 9,000 facts wait.
The plan that ends the rescue leaves about 100 relays dark until a second one. The cause was not traced further, and no bound is proved.

**Test.** `test_f1408_...` in tests/simulation/test_known_breaches.py is an expected failure. It is not strict, since the run turns on every detail of the plan.
