# W1000: `apply` pulled the only good cable for one that could not carry the base layer

**Found by** a model as tester, on real processes, with a line of 150 kbit/s.

**Cause.** The old cable stood only until a head-end had a connection to the new gateway, and 0.8 s had passed.

**Fix.** The leader gives up an old cable only once the new one has carried feeds with no queue, by its gateway's reports (`controller/line_proofs.py`). Otherwise the `apply` is taken back and refused.
A new cable on which feeds are late is planned round meanwhile. The same loss in two steps, by adding the thin gateway and then removing or draining the good one, is refused by the leader's trial.

The way back matters too, if the only cable becomes that thin later. Such a line may bring no plan, so no proof could be aired. After a second the leader then moves the cable with none.

**Seen.** The tester's script now has a longest gap of 0.1 s after both of its applies.

**Tests.** `test_w1000_...` in tests/simulation/test_rollouts.py.
