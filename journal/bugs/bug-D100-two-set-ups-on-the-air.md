# D100: two set-ups on the air

**Found.** An independent tester, which is a model, found it on the real programs. A gateway was added and the nodes restarted one by one. Both head-ends were then active, and packets collided.

**Cause.** Nodes of two set-ups refuse each other. The old head-end had all the old gateways, and the new one most controllers and the new gateway, so the quorums shared nobody. With one head-end, an old gateway's turns would collide too.

**Fix.** `controller/turnover.py`. While the store's newest commit is another set-up's, no controller stands until every head-end and every gateway that stays is on the new cables, no old one dials, and their relays have had time to fall silent. The first commit records that, so later restarts do not wait.

**Test.** `tests/standalone/test_turnover.py` has the rule. Only the tester's script runs it on real processes.

**Cost.** A change of mesh is dark for 11 s more, and a lost head-end or gateway holds it up until `setup` is run without it.

I first meant old gateways to retire when they heard of a newer set-up. Released ones would not, and silence on a cable proves nothing. A gateway that is taken out, left running and also cut off from the controllers still cannot be seen, so the manual says to stop it.
