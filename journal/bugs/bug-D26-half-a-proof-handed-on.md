# D26: a handed-on watermark outlived the second head-end

**Found by** an independent tester, a model, which was asked to break the fix of T1. That fix caused it. One of two head-ends stopped in good order, commits went on,
and the cluster was set up again without the other. With one disk empty and one away, the store went on from a stale disk.

**Cause.** Either of two witnesses may be the only one that was told. The watermark that was handed on recorded the number of controllers, but not of head-ends, so a lone
successor trusted half of a proof. I had argued that the role must move to another machine and back for a loss; that was wrong.

**Fix.** It records both numbers, and is dropped if either has changed.

**Test.** `test_one_of_two_witnesses_leaves_nothing_for_a_lone_one`, which was later seen to fail with the fix taken out. See also D28 and D29.

**Cost.** The first start with another number of head-ends may need every controller.
