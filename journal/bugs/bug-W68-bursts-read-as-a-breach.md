# W68: the page said that promise 4 was broken where the audit did not

**Found by** an independent tester, a model, as a lead. On a row of four relays that lost 20% in bursts of 1 s, the page said *broken* for 7.3 s, and the audit said *kept* with 2.36 s.
The tester's own two cases were not kept, and may have been W62.

**Cause.** A link that bursts block for over 1 s counts as cut, and only the record shows when that was.

**Fix.** For an access point that only links with bursts of over 0.1 s reach, the page says *not shown*, and why.

**Test.** `test_w68_…` in tests/web/test_operator_between_samples.py.

**Cost.** A real breach behind such bursts is *not shown* on the page too, and `LanterncastPromiseBroken` does not fire for it. The page's `longest_outage_s` still includes the blocked time.
An outage that begins with an event between two samples can still read one sample too long.
