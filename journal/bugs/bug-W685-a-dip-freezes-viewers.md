# W685: a dip that still carried the base layer froze viewers

**Found by** an independent tester, a model, on real processes. A gateway's line fell to 1 Mbps for 0.6 s, and viewers froze for 0.8 s. After 20 s all layers flowed, and `/status` still called the line thin.

**Cause.** The upper layers flooded the line, and the base layer's packets were dropped while it drained. The last step, which only removes the feed's cap, was marked as failed, and so waited a minute.

**Fix.** [T686's valve](bug-T686-a-very-thin-line-starves.md) owes those packets. The last step is taken as soon as the line has borne every layer.

**Tests.** `test_w685_…` in tests/head_end/test_dips.py failed without the fix. The expected failure had counted a starvation that the delay hides as a freeze. Its successor allows no dark time and no change of layer.
The tester's script now shows no gap, five layers throughout, and no label.

**Cost.** A line that stays thin is found to be so 1 to 2 s later.
