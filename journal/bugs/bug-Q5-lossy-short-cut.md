# Q5: relays were fed over 11% links though they had a clean way

**Found by** an independent tester, a model (`planning/plan-prefers-lossy-shortcut.py`).

**How it showed.** Three relays were fed through a fourth, whose two links each lose 11%.

**Cause.** A link stayed if either end needed so bad a one, and the search used it both ways. Two equal links into one district so made a way through it. Random
meshes showed a commoner cause: the last step of a first plan moved any relay to a lossy link that brought it more layers.

**Fix.** Where losses are given and not estimated, a district keeps only its entries from the gateways, or else from the nearest relay. The last step grows its
tree over the search's links. Of 600 random meshes 74 broke the promise before. Those that still use such a link have no room for the base layer otherwise.

**Test.** `test_two_equal_lossy_links_make_no_short_cut` and the next in tests/planner/test_lossy_cities.py.

**Wrong guesses and failed attempts.** One-way links would be exact, but the annealer's moves rely on links being symmetric.

**Cost.** A large district whose entries all lose exactly the same gets one trunk in its first plan. Standbys and `improve` use the others.
