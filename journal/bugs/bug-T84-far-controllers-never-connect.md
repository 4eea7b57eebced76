# T84 (open): controllers over 0.5 s of round trip apart never connect

**Found by** a developer, a model, by reading, while fixing T72. It has not been shown on real processes.

**Cause.** The store's `dial_once`, and the `dial_blocking` with which a relay calls its shard, give each try up after `CONNECT_S`, 0.5 s.

**Why it was left.** A longer wait alone would mend nothing. A question to a new connection has 1 s for four round trips, so by reading the store's limit is nearer 0.25 s. A read or a swap has 1 s too, and etcd calls an election after 0.2 s.
Longer waits would slow every recovery of controllers that are near, and promise 4 has no room for that. A relay is its shard's neighbour as `setup` places it, and must answer it within frames of 10 ms.

**Test.** The expected failure in tests/testbed/test_transport.py, for the store's dial.
