# F2829: a proof that was stored late ended the watch on a way round that had failed

**Found by** a tester, a model, in the fix of F2541. Two controllers went away after a drain. The way round worked at first, so the page asked to end the watch. It then failed, but the remaining controller still had that request, and stored it when the majority was back.

**Fix.** A page asks for no proof while it sees no majority. And if it has seen the way round fail for 1 s while the watch stood, it takes the order back even after a proof, unless the same thing has been ordered again since. No page that is up to date can have called that order safe.

**A first fix** withdrew the request by a later one from the same sender. Its test failed, with the proof asked for just as the majority went. A write that has reached the store cannot be recalled.

**What is left.** If the page also restarts before that write lands, nothing takes the order back. No page calls it safe.

**Cost.** None.

**Test.** `test_f2829_...` in tests/web/test_take_backs.py.
