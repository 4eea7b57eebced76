# F39: in bursts, a rescue was called with nobody dark

**Found by** the test of [Y5](bug-Y5-rescue-on-a-guess.md)'s seed 2623001, once [the simulator's charges](bug-W67-charges-below-the-measured.md) had risen.

**Cause.** A burst took a trunk link for a moment, and it was reported down. Word of its return had not come 0.6 s later. The plan fed 56 relays only over that link, and other bursts made "several failures".

**Fix.** In bursts a link counts as down only after 0.4 s, by when those behind it would say that they are dark. So if one of them has since said that it is lit, the quick call counts only those who say that they are dark.

**Not built.** Ignoring reported links altogether in bursts. A real disaster would then wait 0.75 s longer.

**Test.** The one named F39 in tests/controller/test_rescue.py, and that seed.

**Cost.** A real disaster that coincides with such a mistake has the wait of 1 s. It was not measured.
