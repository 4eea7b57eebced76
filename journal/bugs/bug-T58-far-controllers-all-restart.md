# T58: far controllers that all restart with the only head-end break the 3 s (partly open)

**Found by** a developer, a model, on real processes in network namespaces: 30 relays on three cores, and a router of its own that held packets between controllers for 40 ms each way.
In six restarts of every controller and the head-end, the outage was 2.9 to 3.4 s. With 1% loss and jitter as well it was up to 4.0 s, at 0.85 of real time.

**Cause.** A lone head-end that has restarted needs a swap, and that needs a founding: over twenty round trips in a row. A new connection costs three, and there is one for the
roll and another for etcd's tunnels. Then come the salvage, the offer, the election, the seed, and two settlings. It is 2.1 to 2.3 s with nothing else running.

**A failed attempt.** A follower refuses the founder's first tunnels, which are dialled again. Holding them until its etcd was ready gave 3.3 to 3.8 s, which is no better, and was not kept.

**A second.** Each controller kept eight spare connections to each other, for questions and tunnels alike. In the test's set-up the first commit came after 1.76 to 2.25 s, against 1.99 to 2.22.
The offer already reaches the followers at 0.8 s, and the rest is etcd's election and the settlings. That was too little for a new mechanism, and was not kept.

**A third.** In one traced restart the lines were up after 0.27 s, the founder had decided at 0.55, the followers knew at 0.82, the tunnels stood at 1.13, the seed was in at 1.72, and the first swap was settled at 2.25.
So a prototype had the founder send its offer with the seed, unasked, and another dialled spare connections. These are seconds to the first commit, in ten restarts each, on busy cores:

| | Least | Median | Most |
|---|---|---|---|
| As it is | 1.95 | 2.12 | 2.65 |
| The offer is sent | 1.95 | 2.20 | 2.61 |
| Spare connections | 1.86 | 1.90 | 3.84 |
| Both | 1.68 | 1.82 | 2.34 |

Together they gain 0.3 s of the 1.4 s that the worst outage needs, so neither was kept. Nearly all the rest is etcd's election, the seed and the settlings, and only another design of the founding would save those.

**Not tried.** Sending a question behind the greeting.

**If the gateways stay up,** the head-end no longer waits for the founding, since they vouch for it ([F15](bug-F15-no-controller-at-all.md)). On real processes with 6 relays, a viewer's wait in five restarts
fell from 3.7 to 4.1 s to 1.2 to 1.6 s. With the gateway restarted too it is still 3.3 to 4.2 s, and the audit's longest outage 4.4 s.

That head-end must wait for the store: [F15](bug-F15-no-controller-at-all.md#what-is-left-with-no-majority) has two histories that it cannot tell apart, and it names the gateway that cannot vouch. Only the length of the founding is a fault.

**Test.** An expected failure in `tests/store/test_far_controllers.py`.
