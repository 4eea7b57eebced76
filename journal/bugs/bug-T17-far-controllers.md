# T17: controllers 80 ms apart broke the 3 s

**Found in** the project's own documents: in 4 tries of 6, when the leader died with three trunk relays.

**Cause.** Every question between controllers had a new connection: TCP, TLS and a greeting, before the question itself. A commit asks two in a row, and a new leader
makes two commits before a repair is out.

**Fix.** Lines are kept for the next question, even when the asker has given up on a slow answer.

On real processes, with 40 relays and 40 ms each way between controllers, the leader was killed with the three busiest relays six times:

| | Seconds to the first commit | Longest outage |
|---|---|---|
| A new connection for each question | 1.9, 3.5, 3.6, 4.0, 4.2, 5.2 | 1.17 s |
| Lines kept | 1.3, 1.5, 1.5, 2.3, 2.4, 2.5 | 1.73 s |

So on this mesh the outage was already within 3 s, presumably by the rescue of 0.3.0's first build, which needs no commit. The fix brings the repair itself within them.

A restart of every controller with the head-end still breaks them: see T58.

**Test.** `tests/store/test_peers.py`.

**Cost.** Up to four idle connections to each other controller.
