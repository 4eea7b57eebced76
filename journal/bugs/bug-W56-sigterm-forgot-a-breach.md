# W56: SIGTERM dropped a breach that the run had seen

**Found by** an independent tester, a model. A service saw a standstill that the cap then forgot, or a crash on a full disk. After SIGTERM it exited 0, and the next run logged that no promise was broken.

**Cause.** Only the path that audits looked at what the conductor had seen, and at the marks. Nothing was left for the next run.

**Fix.** Both paths end in the same look. The first breach seen is also marked at once by an empty file, `whole/broken-by-WHAT`, and the next run's verdict takes it in, even after SIGKILL.

**Test.** The one that names W56 in tests/testbed/test_exit_codes.py.

**Cost.** SIGTERM can now give exit 1 or 2. A disk that stays full to the end may not take the mark, and then only the exit code and the log tell.
