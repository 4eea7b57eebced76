# T17: controllers 80 ms apart broke the 3 s

**Found in** the project's own documents: in 4 tries of 6, when the leader died with three trunk relays.

**Cause.** Every question between controllers had a new connection: TCP, TLS and a greeting, before the question itself. A commit asks two in a row, and a new leader
makes two commits before a repair is out.

**Fix.** Lines are kept for the next question, even when the asker has given up on a slow answer.

**Test.** `tests/store/test_peers.py`.

**Cost.** Up to four idle connections to each other controller.
