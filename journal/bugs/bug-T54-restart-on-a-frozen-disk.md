# T54 (partly open): the air cannot be restarted while its record's disk is frozen

**Found by** an independent tester, a model, who froze the disk under a run, ended the air's command, and started it again. Each start was refused until the thaw.

**Cause.** The old command waited to save its rows before it ended anything else, so it kept its ports, its store and its lock on the folder.

**Fix.** The record's end is now saved last. The recorder hangs up before it saves, and puts off SIGTERM until it has. The command ends its other processes, frees its ports, and only then waits for the disk.
Meanwhile its lock is a shared one (`testbed/folder_lock.py`), for which the next run waits as it does for a frozen disk, with its rows in memory.

**Tests.** Those that name T54 in tests/testbed/test_record_disks.py.

**Cost.** Of the runs that began and ended during one freeze, the numbers may not show the order.

**Still open.** A process with a thread inside a frozen disk cannot exit, and if it is killed it keeps all its open files. So SIGKILL leaves the ports and the lock taken, and systemd, which waits for every process of a unit, does not start the next.
The first needs the main share written by a process of its own, which was not built. `test_a_run_can_start_while_the_last_waits_to_close_its_record` is its expected failure.

**Two more holes,** which an independent tester, a model, showed on real processes, are closed.

- A run that began on a frozen disk held the earlier record's lock and never gave it up, so its successor exited 2. A run that leaves now shares every lock that it holds or takes later. If its successor wins the folder at the thaw, it saves its record under the next number.
- A restart took 40 s, not 9, if the frozen disk also held a controller's store, whose keeper hung before it dialled. The keeper now waits 3 s and then reports its controller dead until the disk answers. That start took 12 s.
  The test is in tests/testbed/test_controller_folders.py. A run whose only controller is on that disk now exits 2 after three minutes, where it used to wait.

**One failure of `test_a_run_starts_while_the_last_waits_…` was the machine's.** The air stood still for 3.7 s in frames 60 to 68, before the test had frozen anything. That run's log spans 85 s of the calendar for 10.6 s of the monotonic clock,
and no file of any other job that was looked at was written in those 81 s. So the whole virtual machine had been suspended. Nothing was changed, and the test then passed six times of six on two cores.
