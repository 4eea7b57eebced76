# F1222: after a catch-up, districts held decodable video and showed the base layer

**Found by** charging lost rate to its causes. In one fair night, the hold on rising layers had 2,578 of about 3,200 access-point seconds below half the floor.

**Cause.** Oldest-first kept all upper layers equally late, so they broke together. The hold let none rise while it was 1.75 s late, and shedding took the backlog for a squall and stopped one layer after another.

**Fix.** Late video goes lowest layer first, shedding stops only one layer, and the hold applies only once a layer has flickered. [strain.md](../strain.md) has the figures.

**Tests.** `test_f1222_*` in tests/mac/test_pool.py and tests/relay.
