# W49: the solver took Ctrl-C for itself

**Found by** going through the libraries that could keep an interrupt from a command, after W12.

**Cause.** CP-SAT catches SIGINT by default, as a request to stop its own search, so `plan` would carry on. Afterwards it leaves the signal at its default, which kills the process without any tidying up.

**Fix.** It is told not to. It runs in a thread, so that the command hears Ctrl-C meanwhile and stops it.

**Test.** `tests/planner/test_bound_interrupts.py`. It shows the second effect; the first was not run.

**Cost.** None.
