# F1662: a repair voided the improvement that was serving a raise

**Found by** tracing the slowest raises of rough night 6008. One was planned by three improvements in turn, and each was overtaken by another epoch.

**Cause.** A raise counted as answered as soon as an improvement had begun. A repair that began meanwhile left it out, and its epoch then voided that improvement. [F1241](bug-F1240-failures-voided-searches.md) handed the raise only to the repair after that one.

**Fix.** A repair also serves the raises of an improvement that is still under way, where that costs nobody anything.

**Test.** `test_f1662_*` in tests/controller.
