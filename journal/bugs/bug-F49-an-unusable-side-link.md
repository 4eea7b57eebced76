# F49: an unusable link that no plan uses holds its ends on the base layer after failures

**Found by** an independent tester, a model, on real processes. A lossless row also had two side links that lost 85%. After two restarts of the head-end, the ends of those links had only the base for a minute.

**Cause.** A relay takes the misses of any link for loss, and their chance runs for bursts. So loss always stands, and a failure's changes count.

**Partial fix.** [F46](bug-F46-failures-among-bursts.md)'s fix frees a failure that stops the base layer. In the simulator, two restarts of the head-end held somebody in six runs of six before it, and in none of ten after.

**Left open in 0.3.0.** Three restarts of a relay, each after 0.3 s, still hold somebody in six runs of six, and in none of three without the side links.

**Tried.** Ignoring the misses of links that lose over 50% left three of those six, and ignoring their bursts too did no better. Making an exception of the way to a gateway left all six. What holds the last three was not traced, and none of this was kept.

**Test.** An expected failure in tests/simulation/test_heavy_loss.py.

## With a playout delay

Fixed in 0.4.0. No relay counts its changes or holds a layer back for them any longer, so nothing has to tell a failure from a burst. The expected failure is now the plain `test_f49_...`.
