# F2044: 2 ms of reordering is taken for replay

**Found by** a model as tester, on real processes. Viewers behind the link had only the base layer, and the page showed a loss of up to 63%.

**Cause.** A radio refused any packet that was older than the newest from its sender.

**Fix.** Backhaul has a sliding window of 3 s, and still takes each packet at most once. A packet that was overtaken is taken off the count of those missed.

**Cost.** A hole that reordering leaves across a frame's edge is still asked for, so some packets come twice.

**Test.** `tests/mac/test_replay_window.py`, and `test_f2044` in `tests/standalone/test_real_links.py`. The script now gives 3.7 Mbps and no loss.
