# F2761: a lossy link stops its copies behind somebody else's queue (partly open)

**Found by** a full run of CI. In the drawn town of seed 1, a roof starved for 4.5 s behind a download, on a link of 60 ms that loses 5% and has a queue of 2 s. The test is deterministic. Which earlier change had moved its draws was not traced.

**Cause.** Behind a long queue only copies can make up for a loss. They were limited by what had last got through, so that a queue of the sender's own making could drain. Any loss starts a test of the link, and behind a growing queue that fails. It then says that only as much gets through as was sent, so the sender took its copies down to two or to none, again and again.

**Fix.** A queue is somebody else's once it has not shrunk for a round trip and two looks, in which the sender kept to 0.7 of what got through. For a minute after that, or until the queue is short, reports no longer limit the copies (`Backoff._judge_queue`).

| Longest starvation in 45 s of a download on 10 Mbps, three seeds | Before | After |
|---|---|---|
| Queue of 2 s, 5 ms, no loss | 2.2, 2.6, 3.0 | 2.0, 1.8, 3.0 |
| 60 ms | 1.5, 2.9, 2.4 | 1.5, 2.0, 1.9 |
| 150 ms | 2.2, 1.8, 2.2 | 2.2, 1.8, 2.2 |
| 5 ms, 5% loss | 5.9, 9.7, 12.4 | 1.7, 4.6, 1.3 |
| 60 ms, 5% loss | 3.2, 5.3, 7.2 | 1.6, 1.5, 2.2 |
| 150 ms, 5% loss | 2.8, 12.7, 3.4 | 2.1, 2.6, 2.5 |
| Queue of 1.2 s, 60 ms, 5% loss | 9.1, 2.1, 5.0 | 0.3, 1.1, 1.5 |

The model's download does not suffer the link's loss, so it is harsher than a real one. Twelve thin links with a queue of their own, half of them lossy, did just as before.

**Cost.** A link that turns thin during a download may be sent four copies for up to a minute.

**Still open.** One download above starved for 4.6 s, which was not traced. And a link that loses 5% starves for 3.8 s when it falls to 1 Mbps or less behind a queue of 2 s. It has no room for copies while that queue drains, and a repair comes too late.

**Tests.** The two `test_f2761` in tests/standalone/test_real_links.py. That of the thin link is expected to fail.
