# F4: one restart left the far end of a lossy row dark

**Found by** an independent tester, a model, on real processes (`air/lossy-row-never-relights.py`): 9 s.

**Cause.** A dark relay with over four holes gave them all up, and with them the start of keyframe after keyframe.

**Fix.** The first build of 0.3.0 mended it: scattered holes count as losses and are fetched, and senders [repeat what is not echoed](../echoes.md). The script now gives 0.96 s.

**Test.** `test_f4_...` in tests/simulation/test_relighting.py. With each of eight seeds it failed on 0.2.0, and now gave under 0.9 s.

**Cost.** None that was measured apart from the rest of that build.
