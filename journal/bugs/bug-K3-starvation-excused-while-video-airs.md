# K3: starvation was excused while a restarted head-end's video was on the air

**Found by** a checker, a model: 5.04 s were excused, and 7.04 s with a delay of 5 s.

**Cause.** With no majority, the head-end was presumed to wait until viewers saw its video, which is the delay after it airs.

**Fix.** The wait ends once any relay completes one of its pictures by radio. This came with the recovered work, and [its review](../checking-the-judges-for-0.4.0.md) saw the test fail first.

**Test.** `test_k3_...` in tests/audit/test_delay.py. **Cost.** None.
