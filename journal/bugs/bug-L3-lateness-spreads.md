# L3: a sender became as late as the latest that it overheard

**Found by** printing the age of each sender's packets along a path, after a power cut.

A radio passed on every packet that was new to it, the oldest first. One that had just booted between a timely sender and a late one so forwarded the late stream, which nobody had asked it for.
And a listener's gap in a layer that none of its viewers wanted made its feeder fetch that gap from upstream, ahead of live video.

A radio now passes on only what it had not given up, and fetches nothing for a need that is `SPARE`. An old head-end's stragglers are still passed on: an existing test caught the first version dropping them.

**Tests.** `test_l3_*` in tests/mac/test_buffer.py and test_lacks.py, which failed before. [The figures](../lateness-spreads.md).
