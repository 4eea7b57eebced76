# F49 (partly open): an unusable link that no plan uses holds its ends on the base layer after failures

**Found by** an independent tester, a model, on real processes. A lossless row also had two side links that lost 85%. After two restarts of the head-end, the ends of those links had only the base for a minute.

**Cause.** A relay takes the misses of any link for loss, and their chance runs for bursts. So loss always stands, and a failure's changes count.

**Partial fix.** [F46](bug-F46-failures-among-bursts.md)'s fix frees a failure that stops the base layer. In the simulator, two restarts of the head-end held somebody in six runs of six before it, and in none of ten after.

**Still open.** Three restarts of a relay, each after 0.3 s, still hold somebody in six runs of six, and in none of three without the side links.

**Tried.** Ignoring the misses of links that lose over 50% left three of those six, and ignoring their bursts too did no better. Making an exception of the way to a gateway left all six. What holds the last three was not traced, and none of this was kept.

**Test.** An expected failure in tests/simulation/test_heavy_loss.py.
