# F3: relays that died one by one relit one hop an epoch

**Found by** an independent tester, a model, on real processes (`air/one-by-one-then-restart.py`): 6.2 s.

**Cause.** Each relay had reported its child's link down before it died, and the controllers kept that for as long as it was silent. So the street came back into reach one report at a time.

**Wrong guess.** That the first build's rescue had mended it, since a street of 18 passed in simulation. The script's street of 26 still took 4.5 s: no rescue was called, because the dark relays were believed out of reach.

**Fix.** Once both ends of a link are cut off, and neither has been heard for a second, a report that it is down only makes it doubtful. So when the edge is heard again, the whole street is planned for at once.
In simulation that took the outage from 3.1 s to 1.6 s.

**Test.** `test_f3_...` in tests/simulation/test_relighting.py, with 26 relays.

**Cost.** Where such a link really is still down, one repair may lean on it before that is reported again.
