# T34: a machine's command, run twice, darkened its district

**Found by** an independent tester, a model. The copy exited 2 within a second, but viewers had no video for up to 8.6 s.

**Cause.** The conductor hung up on a role's keeper for any newcomer. The two swapped every 50 ms, each swap counted as the death of all their relays,
and the wait before a restart grew to 10 s.

**Fix.** A role stays with its keeper for as long as that line is open. A newcomer waits 4 s for it to close, and is then refused.

**Tests.** `tests/testbed/test_keepers.py`. With the tester's script a viewer's longest gap is now 0.1 s.

**Cost.** None for a successor, since a dead keeper's line closes by itself, or is closed when its machine falls silent.
