# T842: a pause of the head-end hung up every viewer

**Found by** a tester, a model, who was trying T760's fix, which caused it. It was never released.

**Cause.** Pictures are numbered without a gap across a head-end's pause, and relays then play sooner. The viewer server took that fall in the due time for clocks that had been set back.

**Fix.** The numbers themselves must go back, by a second more than a longer delay explains.

**Test.** `test_t842_...` in tests/viewers/test_clocks_set_back.py. **Cost.** None.
