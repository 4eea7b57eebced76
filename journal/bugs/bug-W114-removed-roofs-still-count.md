# W114: removed roofs were started and counted, and an added roof's death was called maintenance

**Found by** two testers, both models, on real processes.

**Causes.** A new command started every founder before it had read the store. `/metrics` counted all that ever was. `page` never learnt that an added roof had started.

**Fix.** Keepers are told which roofs are removed, and say so in their rosters. A launch stops removed roofs as it reads the first commit, while the air is still held. The metrics leave them out, and `page` takes no roof as unstarted.
A relay machine that has rebooted along with the air's knows nothing, and runs a removed roof until the store has been read. Waiting for the store would keep its other roofs dark, and the plan gives that roof no video.

**Tests.** Those named W114 in tests/faults/test_order_client.py and tests/web/test_changed_mesh.py.
