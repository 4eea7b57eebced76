# W1784: the standalone page calls some planned darkness a failure (open)

**Found by** a model as tester. A drained roof's restart was charged to "Video lost with no new failure", and not to maintenance. A roof that was added before the first video was shown as cut off, and not as starting.

**Likely cause.** A short spell is counted when its measure comes, and the drain may have ended by then. A roof counts as starting only once others have stated their releases. Neither was traced, and there is no test.
