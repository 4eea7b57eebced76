# F2703 (partly open): viewer servers that died together held the air up

**Found by** a tester, a model, once. With all 64 viewer servers of 2,000 relays killed at once, the air stood still for 2.8 s, the page did not answer, and viewers waited 6 s.

**Cause.** I found it by reading. For each part that had ended, the launcher read every process of the machine to find its orphans. It did so 64 times before it started any, and then forked all 64 in one turn of the loop that the air waits for.

**Fix.** It searches once for all that have ended together, and starts one in each turn.

**What it gave.** I killed all 56 servers of such a city four times, in two runs on 14 cores that other work overloaded. The air stood still for at most 0.8 s.

**Still open.** Viewers waited 2.7, 3.5, 4.1 and 6.2 s. I did not trace that, nor try it on quiet cores. Each new server starts at a low priority, among thousands of relays.

**Test.** `test_f2703_...` in tests/machines/test_stopped_servers.py.
