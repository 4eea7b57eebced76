# W2024: a page with no leader stated its last beliefs as facts

**Found by** models as testers, on real processes over IP. With one controller left, a roof that had come back stayed dark and gained 20 s in 20. One that died was not listed after 25 s. A page that was cut from only the leader said "nobody dark" of a dead roof.

**Cause.** Only a leader gave verdicts, the page kept the last for ever, and it had no value for "unknown".

**Fix.** The page goes by [the roofs' accounts](../running-totals.md), which every controller passes on. Every controller that hears a gateway gives verdicts. With none, all access points are *not known*, and what is listed as down is "as last known". That also ends the stale count of K1720. The orders and "safe to switch off" of this bug have their own fixes.

**Cost.** A follower judges the links four times a second.

**Tests.** Those named W2024 in `tests/standalone/test_tallies.py`.
