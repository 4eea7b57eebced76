# D24: after two lost disks and a restart of the head-ends, the city stayed dark

**Found by** an independent tester, a model, which was asked to break the fix of T6. Epoch 3 was committed again while 21 ran, and the relays rightly refused it.

**Cause.** The leader learnt what had aired only from the head-end's own epoch, which is 0 in a new one.

**Fix.** It also goes by the epoch that the head-end has inherited, and by the one that each gateway runs, which reports now carry. No controller leads before it has heard a
gateway.

**A first attempt** used only the inherited epoch. The script still failed: a head-end inherits one only from a quorum that remembers, and a lone one never does.

**A side effect.** The leap hides a lost commit from the record, so the swarm no longer caught a store that trusts an old disk. The simulated store now fails the run itself if a founding
loses one while most disks were kept. In a real run the sign is the logged error and a gap of 1,000 epochs, which the audit does not judge.

**Tests.** The two that name D24 in `tests/controller/test_leadership_faults.py`.

**Cost.** One more number in each report. If the gateways have restarted as well, nothing that the leader hears knows the lost epochs.
