# T54 (partly open): the air cannot be restarted while its record's disk is frozen

**Found by** an independent tester, a model, who froze the disk under a run, ended the air's command, and started it again. Each start was refused until the thaw.

**Cause.** The old command waited to save its rows before it ended anything else, so it kept its ports, its store and its lock on the folder.

**Fix.** The record's end is now saved last. The recorder hangs up before it saves, and puts off SIGTERM until it has. The command ends its other processes, frees its ports, and only then waits for the disk.
Meanwhile its lock is a shared one (`testbed/folder_lock.py`), for which the next run waits as it does for a frozen disk, with its rows in memory.

**Tests.** Those that name T54 in tests/testbed/test_record_folders.py.

**Cost.** If a third run starts during one freeze, it may win the folder from the second, which then exits 2 with no record.

**Still open.** A process with a thread inside a frozen disk cannot exit, and if it is killed it keeps all its open files. So SIGKILL leaves the ports and the lock taken, and systemd, which waits for every process of a unit, does not start the next.
The first needs the main share written by a process of its own, which was not built. `test_a_run_can_start_while_the_last_waits_to_close_its_record` is its expected failure.

**Two more holes,** which an independent tester, a model, showed on real processes, and for which no fix was tried. A run that began on a frozen disk holds the earlier record's lock, which it never gives up for its successor, so that exits 2.
And a restart takes 40 s, not 9, if the frozen disk also holds one controller's store.
