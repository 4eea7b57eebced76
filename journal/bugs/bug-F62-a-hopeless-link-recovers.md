# F62: the base layer is late when a hopeless link recovers

**Found by** an independent tester, a model, on leipzig with real processes: a district's only link went from 81% loss to 10%, and its outage was 3.38 s.

A link that is not even weak was given no slots for repairs, so its sender had one. In a trace, the relays' measurements then took 1.9 s to fall below 20% one way, and 4.2 s the other, since no single review of 0.3 s counted as a sudden change.
The plan with more slots came after 2.75 s. The sender beyond it kept one slot, under a loss that nobody had yet reported.

**Fix.** A sender of the base alone has no layer to shed, so on a lossy mesh it gets a second slot wherever one is idle. It then needs no new plan for any usable loss. The test's starvation fell from 3.57 s to 0.29.

Test: `test_f62_a_districts_only_link_recovers_from_hopeless_loss` in `tests/simulation/test_known_breaches.py`.
