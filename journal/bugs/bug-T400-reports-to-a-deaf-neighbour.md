# T400: a link that failed one way swallowed every report from behind it

**Found by** a tester, a model, on real processes. A relay still heard the gateway, which no longer heard it. Later failures behind it were never repaired, although there was a clean way round.

**Cause.** Facts go to whoever is first with stamps, and nothing asked whether that neighbour ever acknowledged one.

**Fix.** `mac/shunning.py`. A radio takes no stamps from a next hop that has left six packets and 64 frames unanswered. A full radio now acknowledges no notes, where it used to say nothing.

**Not taken.** Choosing another next hop while still taking the stamps makes loops, since the relays on the way round get their stamps through this one. So does falling back to the plan's parent.

**A second cause** showed only once reports got through. The controller let a later "up" from one end overrule the other's "down", so the relay's next routine report put the dead link back in the tree.
A relay now leaves a shunned link unjudged. Changing the controller's rule was tried first, and broke the test that a link is not down for ever on one report.

**Cost.** The first report after such a failure waits about 0.7 s. A neighbour that is shunned by mistake can delay a stamp by 12 frames, once.

**What is left,** by reading. A way round whose stamps are over 12 frames later is not found. A relay that never uses the deaf neighbour as its next hop still reports that link as up.

**Test.** `test_t400_` in `tests/simulation/test_one_way_links.py`. The long way round shows the second cause.
