# F684: two dips of a line held a guaranteed screen on the base layer

**Found by** an independent tester, a model, on real processes. A gateway's line fell to 1 Mbps for 0.6 s, twice in 15 s. A guaranteed screen still lacked its layers 30 s later.

**Cause.** Any queue cost the upper layers, and [F280's fix](bug-F280-layers-flap-on-a-thin-line.md) let them rise only while the minute's four changes had room. It knew nothing of guarantees.

**Fix.** With [T686's valve](bug-T686-a-very-thin-line-starves.md), a dip of up to a second costs no layer. After longer ones, layers rise whatever the count if any guarantee stands.
The stamps then call that rise *rationed*, and a relay that has had three changes in the minute shows only what is guaranteed to it.
One dip of 6 s did the same harm, since a trial failed within it and waited a minute. With a guarantee that wait now begins at 3 s, and grows with the time for which the line has been thin.

**Tests.** `test_f684_…` in tests/head_end/test_dips.py. The tester's script passes, with five layers throughout.

**Cost.** A spare bit of the stamp's notice. A third long dip in a minute is a fifth change at the guaranteed relay, since no rule can then keep both promises.
After a long dip the layers still take about 10 s to return. The audit counts the dip too, so one of 6 s is reported as a guarantee unmet for 16 s.
