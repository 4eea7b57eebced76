# W427: a feed that was decoded too slowly fell ever further behind, labelled "Live"

**Found by** an independent tester, a model, on real processes. It sent 4K at 60 pictures a second.

**Cause.** The backlog waited unread at the sender, and the timeline measures only what has been decoded.

**Fix.** The reader compares the time that pictures take with their stamps. When it is 3 s behind, it leaves pictures out until a keyframe. The log says why, and the page calls the source lossy.

**Test.** `test_w427_…` in tests/sources/test_odd_senders.py.

**Cost.** Such a feed still stutters, and keeps the air, as any lossy one does. The tester's had 4.6 s of silence in 20.
