# W462: an only path was taken down for a roof whose machine was away

**Found by** a tester, a model, on real processes, while checking the fix of [W107](bug-W107-stranded-unnamed.md).

**Cause.** The old path was kept for at most 2 s, whether or not the new roof had started.

**Fix.** It stands until 0.8 s after that roof has.

**Test.** The one named W462 in tests/faults/test_order_client.py.

**Cost.** Such an `apply` is stored and confirmed, but its removals wait for the machine, and so can miss the promised 3 s.
