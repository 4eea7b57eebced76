# X5: stopping only the air's command froze all viewers

**Found by.** The outside check, by a model.

**How it showed.** No deputy took over.

**Cause.** See [T100](bug-T100-stopped-command-and-reboots.md).

**Fix.** That of T100.

**Tests.** `test_t100_x5_` in `tests/air/test_who_runs_the_air.py`.
