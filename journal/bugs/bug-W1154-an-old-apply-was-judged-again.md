# W1154: an earlier run's `apply` was judged again if its roof's machine was away

**Found by** a tester, a model, who started a cluster without the machine of a roof that an earlier run had added. The audit reported `apply-not-in-force`, and the page's label counted 2 dark of 3.

**Cause.** A run takes the stored mesh over as an `apply`, and then starts the roofs that it adds. One whose machine was away stayed on record as never switched on, while the roofs of the mesh file beside it were paused.

**Fix.** A roof that an earlier command added for good goes on record as started and paused from outside, in one frame, and resumes when its machine is back. That holds for a command that joins a show too.
The audit is unchanged. A roof of this run's own `apply`, or of one that could still be taken back, is still not on record until it has started.

The page called an added roof "starting" until it had run, and left it out of the label's count. One that is paused now counts as down.

**Tests.** tests/faults/test_inherited_roofs.py, and `test_w1154_...` in tests/web/test_plain_words.py.
