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

## It came back with the price of loss

The planner that prices links (planning-for-loss.md) dropped the classes of links, and with them this fix and both tests. A link of 11% costs at most a slot, and a search that
has served everybody stops, so nothing preferred the clean way. The tester's script showed it again.

Now the first tree is grown over the clean links and each relay's best way, where 2% of loss counts as a hop. If every layer fits on it, the search starts there. If not, airtime is short and price decides, as before:
avoiding lossy links there is what made 563 of lantern-bay's relays send. Of the 47 restored cases, 21 failed before. One still failed until the clean tree was sized for asks that may come, since a lossy link then brought a listener more layers.
