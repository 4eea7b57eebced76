# E12: a `$` in the path of Python broke the units

**Found by** an independent tester, a model, from reading the code.

**Cause.** It was doubled as in the arguments, but systemd expands nothing in the program's path. `systemd-analyze verify` confirmed that, and accepts
the new unit.

**Fix.** Such a path is given twice, with systemd's `@`: as it is for the program, and doubled for the program's name.

**Tests.** `tests/testbed/test_this_machine.py`.

**Cost.** None.
