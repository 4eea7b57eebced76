# E21: VLC, and mpv on a silent stream, sat through every outage a second time

**Found by** an independent tester, a model. Three cuts left VLC 26 s behind.

**Cause.** The stamps on `/watch` are air time. These players stop their clocks while starved, and then play the gap in the stamps.

**Fix.** VLC's stamps have the gaps closed, which changes only each cluster's time. After a cut of 8 s it moves in 0.9 s, and is no further behind. mpv always gets a sound track, which it follows over the gap, and moves in 0.6 s.
Both are known by `User-Agent`, since other programs rely on air time to compare streams and to see outages.

**A first attempt** closed the gaps for mpv too. Its position was then no longer air time, so the tester's script could not tell whether it had caught up.

**Tests.** Those that name E21 in `tests/viewers/test_outages.py`.

**Cost.** VLC's clock leaves out outages. mpv with no sound output has nothing to follow, and was not tried.
