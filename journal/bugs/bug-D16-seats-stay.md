# D16: `setup` again with the controllers in another order took the epoch back to 1

**Found by** an independent tester, a model, which replaced `A B C` by `B C D`.

**Cause.** Seats followed the order of the words, and a machine keeps its store by its seat's number. So all three looked new.

**Fix.** A host that had a seat keeps it, and new hosts fill the others. The same holds for groups of relays. With fewer controllers than before, a
host whose seat has gone must take another, and then only the store's own checks guard the epoch.

**Tests.** `tests/testbed/test_setup_again.py`.

**Cost.** None.
