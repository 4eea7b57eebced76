# D2242: with two head-ends, the recording stopped while no gateway was live

**Found by** a tester (a model). If the standby was off, restarted or stalled while the only gateway was down,
`--record` lost the whole outage, 16 to 17 s. A lone head-end lost nothing.

**Cause.** A head-end encoded only during its tenure, which needs a gateway or the other head-end.

**Fix.** The tenure guards the air, and the recording needs none. With `--record`, a head-end whose tenure lapses goes
on encoding for the file alone until it hears that the other is active. One that was not active begins after 1 s in
which nobody is, and if both record, the second gives way. Those pictures never reach the station.

**Cost.** A standby that is cut off from the active head-end records too, so the two machines' parts then overlap.

**Test.** `test_d2242_*` in tests/head_end/test_takeover.py.
