# D31: a run that was stopped on a frozen disk lost rows, and exited 0

**Found by** an independent tester, a model, who pressed Ctrl-C and thawed the disk 30 s later.

**Cause.** The recorder was given 20 s and then ended, although the conductor waited for the same disk without limit. The exit code looked for a mark that only a living recorder makes.

**Fix.** The 20 s count only while the disk answers. The exit code is 2 unless the air's marks reach past the last counted frame, whatever became of the recorder.

**Tests.** Those that name D31 in `tests/testbed/test_exit_codes.py`.

**Cost.** The other machines are told to stop only after the thaw.
