# W660, T663: a command that joined the show forgot what an old path was waiting for

**Found by** a tester, a model, on real processes. The path was taken down at the next `apply` (W660), or at once if its replacement was a founder that had been put back (T663).

**Cause.** The store says that an old path stands, but not why. A new desk took the whole applied mesh for proven.

**Fix.** It takes every roof that is not live as it reads those orders for one that the path waits for.

**Cost.** An unrelated machine that is away then also keeps the old path standing.

**Tests.** Those named W660 and T663 in `tests/faults/test_replaced_paths.py`.
