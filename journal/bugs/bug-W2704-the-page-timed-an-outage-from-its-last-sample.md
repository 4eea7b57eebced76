# W2704: the page could call promise 4 broken when it was kept

**Found by** a tester, a model, once, in a large city on a slow air. The page said "A promise was broken" for an outage of 3.22 s, where the audit's longest was 1.87 s. Two spells had lain three frames apart, and even their sum was only 2.93 s.

**Cause.** I found it by reading, and did not trace that run. A dark access point that became reachable between two samples was owed video from the first of them. A large city is sampled only twice a second, so an outage of 2.6 s after a restart could read as over 3.

**Fix.** The world notes when it last changed, and such an outage counts from then.

**Cost.** Where several events fall between two samples, the page counts from the last, and may be short by up to half a second. The audit has the last word.

**Left.** Two spells still read as one if no sample falls between them. Their sum is then part of one starvation, which the promise covers too.

**Test.** `test_w2704_...` in tests/web/test_operator_between_samples.py.
