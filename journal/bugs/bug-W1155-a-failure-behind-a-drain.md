# W1155: a failure behind a drain was called maintenance

**Found by** a model as tester, on real processes. A roof was drained safely, and then the way round it was cut. Viewers were dark, and the page said "1 down, nobody dark".

**Cause.** Whoever would have a path but for the drains was dark "for maintenance", which the label and the alerts take as planned.

**Fix.** The page blames a drain only if it would leave no way round with nothing failed. So those whom `drain --anyway` strands during a failure now count as cut off by that failure too.

**Test.** The one named W1155 in `tests/web/test_plain_words.py`.

**The audit** went on saying `maintenance` for such time until W2036.
