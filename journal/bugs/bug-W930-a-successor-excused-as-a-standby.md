# W930: a successor that had aired was still excused as a standby

**Found by** a model that [checked the judges](../checking-the-last-repairs-of-the-judges.md), by planting breaches in the simulator. It stopped for 8 s, with no majority and a gateway dead, and promise 4 read as kept.

**Cause.** The audit knew its video only from relays that had never been gateways, and none need be live. The outside checker ignored the first 3.5 s of it.

**Fix.** In both, the wait ends once its pictures are on the air, or any relay serves video more than the delay and 0.3 s after the takeover.

**Test.** `test_w930_...` in tests/simulation/test_judges_of_takeovers.py.

**Of the same kind.** The outside checker excused any darkness in a city of gateways alone, where no video is ever on the air. The audit excused waits that a crash or a hang had caused. Both are fixed, and tested under this id.
