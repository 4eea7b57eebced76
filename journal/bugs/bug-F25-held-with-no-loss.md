# F25: failures with no leader leave a city on the base layer for a minute

**Found by** a tester (a model), in harbor-district with real processes: four times, all controllers died and a third of the links were cut and mended. No packet was lost, yet 338 of 460 access points had only the base for a minute.

**Cause.** The first fix of [F9](bug-F9-signs-that-bursts-give.md) took any brief spell of holes for a burst further up, unless the leader explained it. It freed no changes, and stood for a minute. With no leader, a failure looked the same.

**Fix.** Only a burst on the relay's own links makes loss stand so long. Other holes free changes and clear after 3 s, as they did before.

**Cost.** A relay whose own links lose nothing, below a link with rare bursts, is not bound to four changes a minute.

**Test.** `test_f25_...` in tests/video/test_restraint.py, which failed without the fix.

The tester's script then found all access points at 5.6 Mbps, 15 s after the last fault. That run also had the cure that F9's journal leaves out.
