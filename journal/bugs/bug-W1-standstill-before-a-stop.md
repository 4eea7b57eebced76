# W1: a broadcast froze, the operator stopped it, and the audit said that all was kept

**Found by** an independent tester, a model, which stopped the recorder for 15 s and then sent SIGINT.

**Cause.** There were two halves. The pace was sampled only when a frame began, so a standstill that no frame ended left no trace. And an interrupt ends the count 1.2 s of air time
before the last frame, while the audit judged the pace only within the count. So air that had crawled for half a minute was not judged either.

**Fix.** The conductor samples the pace every second while the air stands still, and once more when it is interrupted. That covers SIGKILL and a power cut too. The audit judges
standstills from launch to the last sample, and the factor from the count's start to the last sample. The outside checker does the same by its own code.

**Tests.** `tests/audit/test_pacing.py`, and `tests/testbed/test_standstill.py` on real processes. The tester's script now gives exit 1 and a stall of 14.5 s.

**A first attempt** sampled the pace at every stop. A conductor that is a few frames behind the hub would then have lowered the factor of a sound run.

**Cost.** A run's factor now includes its last 1.2 s.
