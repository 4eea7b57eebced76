# F2623: a feed that was lost as bundling ended was never sent again

**Found by** a tester (a model), in this round's change for [T2056](bug-T2056-many-gateways.md). An `apply` from 49 gateways to 16, with a cable cut for 15 ms, darkened a gateway for 1 s in 8 applies of 10.

**Cause.** The last bundle had promised the next feed in four frames. One came after two, the one between was lost, and the gateway saw no gap. The emulator's gateway could also drop such a feed by itself, as being from a frame that it had not reached.

**Fix.** A gap is any step longer than the shorter of the old and the new cadence. A gap with no feed in it costs nothing. A gateway among many keeps every early feed until it wakes.

**Test.** `test_f2623_...` in tests/head_end/test_many_gateways.py and tests/relay/test_feeds_from_another_air.py. `finds/third-speed/fewer-gateways-darken-the-rest.py` then darkened nobody, in one run at 0.6 of real time.
