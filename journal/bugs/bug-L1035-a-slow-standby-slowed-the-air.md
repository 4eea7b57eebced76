# L1035: a slow standby slowed the air

**Found by** a tester, a model. When the standby's machine ran a tenth of the time, the air ran at 0.37 of real time.

**Cause.** The hub waited for both head-ends, unless one had been silent for 0.25 s. A slow one always answers just before that.

**Fix.** It waits only for the one that made the newest picture. If that one is silent or gone, or there has been no picture, it waits as before.

**Tests.** tests/air/test_followers.py.
