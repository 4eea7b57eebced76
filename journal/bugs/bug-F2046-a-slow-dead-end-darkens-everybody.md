# F2046: one slow link to a dead end keeps the whole town dark after a head-end restarts

**Found by** a model as tester, on real processes. With an island behind a link of 1,500 ms, a viewer beside the gateway waited 3.3 to 3.4 s.

**Cause.** The rescue's lease counted every end of a backhaul link, and was then doubled. A restarted head-end waits that out.

**Fix.** The rescue's lease counts only relays that send in slots, and counts backhaul's delays twice only up to 1.5 s in all. The script's viewer now waits 2.4 s. In simulation nobody in the town breaks the promise at 2,000 ms either, with or without radios on the island.

The ordinary lease still covers the dead end once, so it still lengthens the others' wait. Promise 1 has all relays switch in one frame while nothing fails, so news of a switch must reach the island before it starts. [F2340](bug-F2340-a-slow-island-waits-twice.md) is what remains.

**Test.** The two `test_f2046`, in `tests/simulation/test_backhaul.py` and `test_slow_dead_ends.py`.
