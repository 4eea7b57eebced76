# W82: the page blamed slots for what loss had taken, and a controller for the loss of the others

**Found by** an independent tester, a model.

**Cause.** The page knew nothing of loss, so a missing layer could only be a matter of free slots or a keyframe. And a member that is left alone leaves the store. Its time out, before the store
says that it waits and again while the store is founded anew, added up toward the 2 s after which a member is listed. Four tries on real processes took under 1 s for the second part and did not show it, so the test stages the times.

**Fix.** The reason says how many slots repairs hold around the tightest sender, or that loss has broken a layer that the plan brings, and [names the link](../lossy-links-on-the-page.md).
A member that was well when the majority was lost is not listed until 10 s after that is back.

**Tests.** Those that name W82 in `tests/web/test_lossy_links.py` and `tests/faults/test_ailments.py`.
