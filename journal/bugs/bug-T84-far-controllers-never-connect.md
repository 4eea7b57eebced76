# T84: controllers over 0.5 s of round trip apart never connect

**Found by** a developer, a model, by reading, while fixing T72. It has not been shown on real processes.

**Cause.** The store's `dial_once`, and the `dial_blocking` with which a relay calls its shard, give each try up after `CONNECT_S`, 0.5 s.

**Why it was left.** A longer wait alone would mend nothing. A question to a new connection has 1 s for four round trips, so by reading the store's limit is nearer 0.25 s. A read or a swap has 1 s too, and etcd calls an election after 0.2 s.
Longer waits would slow every recovery of controllers that are near, and promise 4 has no room for that. A relay is its shard's neighbour as `setup` places it, and must answer it within frames of 10 ms.

**Test.** The expected failure in tests/testbed/test_transport.py, for the store's dial.

## The fix

The real limit was lower than the title says. On real processes with a delay between them, on two busy cores, a store at 0.15 s of round trip worked, and one at 0.22 s made no commit in 25 s.

A first try at a connection is now waited for. The kernel's round trip of each new connection gives a *stretch*: the longest between two controllers, over 0.08 s, and at least 1.
It multiplies the store's deadlines, etcd's election timeout and the leader's patience with its own swap. The kernel's figure was chosen over timing the answers, since a busy or paused controller would look far.
So nothing changes for near controllers.

| Round trip | Founding and first commit | The next commit | A restarted member's first commit |
|---|---|---|---|
| 0.3 s | 7.3 s | 0.9 s | 14.5 s |
| 0.6 s | 15.8 s | 2.5 s | 18.8 s |

Each is one run. The delay was the test's own, so the round trip was given to the store, and not measured by the kernel.

**A relay** that far from its shard still does not connect. It must answer within frames of 10 ms, so it could not work if it did.
