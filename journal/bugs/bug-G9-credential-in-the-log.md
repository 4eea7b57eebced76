# G9: `run` wrote the page's credential into its log

**Found by** reading, while checking G1.

**Cause.** It was printed on standard error. Under `2>log`, `tee` or systemd, others can usually read that, and could then act on a run with `--host`. It is in no record, page or cluster file.

**Fix.** Only a terminal is shown it. A log gets the path of a nameless file in memory, which only the same user can read, and which ends with the run.

**Test.** The one that names G9 in `tests/testbed/test_this_machine.py`.

**Cost.** A program that took it from the output must read that file.
