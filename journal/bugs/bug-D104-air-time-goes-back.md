# D104: a deputy took air time back after an outage

**Found by.** An independent tester, a model, on real processes in network namespaces.

**How it showed.** After 15 s with no network, two plans were on the air and packets collided, or the city stayed dark for 15 s more.

**Cause.** A hub that is cut off plays on, and ticks the head-end beside it. A deputy then went on from the shards' frame, in that head-end's past. A head-end that restarted there waited out one lease from its own first frame, while gateways held its predecessor's stamps for 15 s more.

**Fix.** Four rules, which [who-runs-the-air.md](../who-runs-the-air.md) weighs against the other designs.

- Each vote and each joining shard says how far its nodes have lived. A hub that is over 1 s behind leaps there.
- A head-end's keeper remembers its last frame for the next process.
- A gateway drops a feed from a frame that its own air has not reached.
- A shard that comes from another hub's air joins only once the leases of that air have ended.

**Tests.** Those named `test_d104_` in `tests/air/test_who_runs_the_air.py` and `tests/relay/test_feeds_from_another_air.py`. The tester's script passed in both forms, with gaps of 1.1 to 2.6 s once the network was whole.

**A failed first try.** After a leap the hub waited for the head-end to answer a frame that it had not been sent, and the air stood for 6 s.

**Cost.** A leap silences every radio for a moment, viewers see a jump, and a record ends there. A shard from another air is dark for about one lease longer.
