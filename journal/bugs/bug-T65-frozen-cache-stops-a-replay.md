# T65: a frozen disk that held the cache stopped a replay

**Found by** an independent tester, a model, on real processes. Rain thinned the ladder to one that was not cached. The air stood still, and the head-end was ended as hung.

**Cause.** The new groups were written by the thread that finishes every picture, and retakes by the studio's own.

**Fix.** video/shelf.py writes them on a thread of its own, and serves a group from memory until then. T64's fix bounds that thread's wait, so nothing piles up.

**Test.** `test_t65_…` in tests/video/test_ladder.py, which failed without the fix.

**Cost.** During a freeze a new ladder is encoded again in every lap.
