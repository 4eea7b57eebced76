# F1408: the copies of floods starved the base layer in a downpour

**Found by** `python -m benchmarks.disasters`: `downpour` 9400008 starved relays for 5.35 s.

**Cause.** On lossy links a radio sends each piece of a table up to five times, and a flood never waits for video. The answers to a few relays that had missed a table so took over two thirds of the rescue's slots, all over the city.
[F1640](bug-F1640-old-facts-went-first.md) and [F1641](bug-F1641-a-rescue-ended-on-a-third-of-the-news.md) then made the plan that ended the rescue a bad one.

**Fix.** A piece's further copies are left out while more of the base layer waits than a frame carries. With all three fixes the run takes 1.24 s. [The journal](../floods-that-starve-the-base.md) has the options.

**Tests.** `test_f1408_...` in tests/mac/test_floods.py and tests/simulation/test_known_breaches.py.
