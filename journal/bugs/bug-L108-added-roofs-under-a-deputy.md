# L108: a deputy did not silence a lost shard's added roofs

**Found by.** A reviewer, a model, in the code.

**How it showed.** In a test, the added roof's radio stayed live. It could send until its standing order lapsed.

**Cause.** The deputy knew only the cluster file's relays.

**Fix.** It now names the group's founders, and each replica adds the roofs that share their group from the mesh that it plays.

**Tests.** `test_l108_` in `tests/air/test_growth.py`.
