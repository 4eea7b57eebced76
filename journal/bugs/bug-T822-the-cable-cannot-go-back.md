# T822: once every gateway was dead, no other roof could be given the cable

**Found by** a tester, a model. The only cable was moved, the new gateway died, and the old file was refused: "no gateway is running".

**Cause.** `_resolve_mesh` wanted a running gateway to put the change on the air. Yet since T113 the desk needs none: 2 s after the order it stops the old gateways and starts the new ones.

**Fix.** A file that moves the cable from every gateway to a running roof is taken. No old path is kept while no gateway runs, since that wait made the change late.

**Still refused**, with the way out. Both rest on reading `messages.tenure` and `messages.vouching`.

- A file that keeps a lost gateway beside the new one. If that one were only paused, it could vouch alone to a restarted head-end, for an older epoch than the new gateway has aired. A second `apply` can give it its cable again.
- With two head-ends, a move while they are cut from each other, since each could have a quorum. Also a move to a former gateway while just one works, which could never count that gateway again.

**Tests.** Those named T822 in tests/simulation/test_moved_cables.py.

**Cost.** Such a move is made on trust, since no head-end can reach a cable that is not yet in.
