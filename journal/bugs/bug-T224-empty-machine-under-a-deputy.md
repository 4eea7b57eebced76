# T224: an empty replacement machine waits for the air's command (open)

**Found by.** A developer, a model. It is what is left of [T100](bug-T100-stopped-command-and-reboots.md).

**How it showed.** Under a deputy such a machine starts no node.

**Cause.** Only a conductor issues the site configurations, and the machine has no `.show` file.

**Fix.** None yet. A deputy could hand on what the keepers beside it were told.

**Tests.** `test_t224_` in `tests/air/test_who_runs_the_air.py` is its expected failure.
