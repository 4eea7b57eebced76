# W2021: `apply` gave up the old path when a roof behind it restarted

**Found by** a model as tester, on real roofs over IP.

**How it showed.** The file replaced mill by barn. dock, behind mill, was restarted for its new site file before barn had ever run. The leader retired mill,
and dock came back to darkness. A reboot of mill did the same.

**Cause.** The proof owed a path only to those who had one at that moment, so it passed when nobody was there.

**Fix.** The proof waits while what is leaving could feed a roof that is away, unless another way to that roof worked until it went
(`trials._may_need_the_old`). A link counts as that if each end heard the other until the other's last sign of life, so one that never worked, or was
cut earlier, does not. The trial of a drain or a plain removal had the same hole: it now also names a roof that is away and whose
only other way leads through a roof that has never been heard. A head-end's outage no longer ends a proof on real roofs, which have no deadline.

**A failed attempt** waited for every roof that was away behind the old path. The emulator then took back the move of a cable between two dead roofs,
though both had old links that worked.

**Cost.** An `apply` waits for a roof that is dead for good if only new links would lead to it. Removing that roof from the file ends the wait.

**Tests.** `test_w2021_...` in tests/simulation/test_ways_round.py.
