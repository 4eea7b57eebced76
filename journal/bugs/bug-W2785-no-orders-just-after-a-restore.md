# W2785: just after a restore, the page said that there were no orders

**Found by** a model, with a tester's random load. After four of six restores from an old disk, a page gave epoch 0, no drains, no notices and "Planning" for one or two readings, while the city played.

**Cause.** A page begins again when the store has gone back. It then answered a second after it had heard a controller, whether or not it had read a commit. So did any page that started.

**Fix.** While a plan is on the air and the store seems to work, the page waits up to 3 s for a commit, and its port answers 503. If it still has none, its label says that the orders are not known.

**What is left.** In that case the lists in `/status` are empty and `epoch` is 0, beside that label and `ready: false`. A page must work with no majority, so it cannot wait for ever.

**Cost.** A page that starts may answer up to 3 s later.

**Test.** `test_w2785_...` in tests/standalone/test_tallies.py.
