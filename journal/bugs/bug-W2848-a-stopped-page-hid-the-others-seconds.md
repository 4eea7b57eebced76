# W2848: stopping one of two pages cost the report seconds that the other saw

**Found by** a tester (a model), with `finds/fourth-clients/stopped-page-hides-the-others-seconds.py`. **Fixed.**

`report` said that no page ran for up to 4.5 s, and lacked that time's darkness.

**Cause.** A stretch that overlapped the last one counted was dropped whole.

**Fix.** It fills what would be a gap, with its share of its totals. Sharing out every overlap was not tried, since it would blur a whole night that two pages saw.

**Cost.** Darkness that began or ended within that one stretch of 5 s is spread evenly over it.

**Test.** `test_w2848_...` in tests/standalone/test_night_report.py, seen to fail.
