# L1035: a slow standby slowed the air

**Found by** a tester, a model. When the standby's machine ran a tenth of the time, the air ran at 0.37 of real time.

**Cause.** The hub waited for both head-ends, unless one had been silent for 0.25 s. A slow one always answers just before that.

**Fix.** It waits only for the one that made the newest picture. If that one is silent or gone, or there has been no picture, it waits as before.

**Tests.** tests/air/test_followers.py.

The fix was not tried on real processes.

## The other two leads

- **The base layer alone, 7 s after 45% loss had ended.** In one simulation of 150 relays the next plan ran within 2 s, and every viewer had a second layer within 4 s. It was not reproduced. The leader took 10 s to trust every link again.
- **Relays that are believed short when they are not.** It is a lag. In lantern-bay-real's festival the leader once believed 161 while 13 were, and 36 a second later. The longest that it was wrong about one relay was about 10 s. A relay says that it is short in an alert, and that it is well in an ordinary fact. This is not changed.
