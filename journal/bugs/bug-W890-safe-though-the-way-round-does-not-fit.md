# W890: `drain` said "safe to switch off" though the way round did not fit

**Found by** a model as tester, on real processes.

**How it showed.** A mast feeds 14 roofs that also form a row, with 24 slots and a base layer of 2. `drain mast` exited 0 and named nobody,
and three roofs stayed dark. An `apply` that removes the mast darkened the same three.

**Cause.** An order was judged by the graph, and "safe" by the drained row alone.

**Fix.** The leader plans an order that says whom it may darken, as the commands' and the page's do, and refuses it if the plan leaves out anybody else (`controller/trials.py`).
Nobody goes dark first. With `--anyway`, or if something fails between the trial and the commit, "safe" is withheld and those who are left out are named.

**An earlier attempt** stored the drain, watched the plans and took it back after 3 s. It darkened those whom it then named.

**Tests.** `test_w890_...` in tests/simulation/test_rollouts.py, on real plans, and in tests/web/test_full_frames.py.
