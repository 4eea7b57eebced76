# W1584: the page kept a restarted head-end's thin line

**Found by** a model as tester. The label said "A gateway's line is thin" for over two minutes, through restarts of both head-ends.

**Cause.** A head-end tells only of changes, and its successor had none to tell. The emulator forgets a node's notes when it kills it, but a page of real roofs sees no kill.

**Fix.** A bulletin has all that a node says, so each one replaces that node's lines, waits and troubles.

**Test.** The one named W1584 in `tests/standalone/test_page.py`.
