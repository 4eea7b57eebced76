# F42: a thin line to the standby keeps a forwarded district dark

**Found by** an independent tester, a model, on real processes. With 3 or 5 Mbps into the standby, and the active one's cable to one of two gateways cut, that district was dark for 13.7 s of 14. With 20 Mbps it was 0.1 s.

**Cause.** By reading: a `Forward` carries whole feeds, and only the standby thins them, after the thin line.

**Tried.** The active one left out the layers that the standby would drop. The tester's script still gave 13.7 s, in one run at 0.81 of real time, so that was taken out again.
Why it was not enough was not traced. The table still went in every feed, nothing drains that line, and the standby's ticks wait in the same queue.

**Test.** An expected failure in tests/head_end/test_slow_lines.py.

## The fix

Two head-ends steered one feed, and neither saw the whole way. Now the active one fits each gateway's feed once, by that gateway's reports, and the standby passes it on unchanged.
A thin line anywhere on the way is then just a thin line. That deleted the forward's own cap, the standby's steering ([F45](bug-F45-two-steer-one-line.md)), and its list of missed feeds.

The simulator dropped reports at a cut cable, though real ones go round it. It now lets them, or the active one would be blind. The expected failure passes. The tester's script was not run again.
