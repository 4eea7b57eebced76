# W1780: behind a thin line, the standalone page claimed the full rate

**Found by** a model as tester. For a minute viewers had the base layer, and `/status` said 6 Mbps.

**Cause.** The page went by the plan, which knows nothing of what the head-end holds back.

**Fix.** Surveys give the layers that each thin line brings, and the page follows the plan from those.

**Test.** The page now goes by [the roofs' accounts](../running-totals.md). See those named W1780 and W2026 in `tests/standalone/test_tallies.py`.

**Left.** It still goes by the plan where a sender sheds a layer, or holds one back on a backhaul link that has no way round.
