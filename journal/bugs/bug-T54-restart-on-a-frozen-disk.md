# T54 (partly open): the air cannot be restarted while its record's disk is frozen

**Found by** an independent tester, a model, who froze the disk under a run, ended the air's command, and started it again. Each start was refused until the thaw.

**Cause.** The old command waited to save its rows before it ended anything else, so it kept its ports, its store and its lock on the folder.

**Fix.** The record's end is now saved last. The recorder hangs up before it saves, and puts off SIGTERM until it has. The command ends its other processes, frees its ports, and only then waits for the disk.
Meanwhile its lock is a shared one (`testbed/folder_lock.py`), for which the next run waits as it does for a frozen disk, with its rows in memory.

**Tests.** Those that name T54 in tests/testbed/test_record_disks.py.

**Cost.** Of the runs that began and ended during one freeze, the numbers may not show the order.

**After SIGKILL.** A process with a thread inside a frozen disk cannot exit, and used to keep its ports and its lock. A child now shares its table of open files, and closes them once the main thread has gone (`machines/closer.py`).
On an ext4 image under `fsfreeze`, the next run was refused before. It was now ready after 15 and 19 s on overloaded cores, and saved its record at the thaw. The killed run's record passed its audit once. The other time `audit` exited 2, and its words were not kept.
That costs one idle process for each command, and is done only on x86-64, arm64 and riscv64.

The earlier expected failure asked that a run might start beside a living one that had not said that it leaves, which must be refused. Its successor kills a real command.

**Not built.** A table of files for each disk thread would do the same, but a finaliser that ran in such a thread would close the wrong file.

**Still open.** systemd waits for every process of a unit, so it starts no other until the thaw or its own timeouts. A writer in a process of its own would not help: systemd would wait for that too, or kill it with the rows that it holds.
It would have to leave the unit, and the exit code could then not say whether the record was saved ([D31](bug-D31-stopped-on-a-frozen-disk.md)). `test_t54_a_command_can_exit_…` is the expected failure.
With `KillMode=process`, the command could name a short-lived child as the unit's main process, and stay behind to save. But systemd would then not end what a crashed command leaves, and a shutdown would not wait for the rows. That was neither built nor tried under systemd.

**Two more holes,** which an independent tester, a model, showed on real processes, are closed.

- A run that began on a frozen disk held the earlier record's lock and never gave it up, so its successor exited 2. A run that leaves now shares every lock that it holds or takes later. If its successor wins the folder at the thaw, it saves its record under the next number.
- A restart took 40 s, not 9, if the frozen disk also held a controller's store, whose keeper hung before it dialled. The keeper now waits 3 s and then reports its controller dead until the disk answers. That start took 12 s.
  The test is in tests/machines/test_controller_folders.py. A run whose only controller is on that disk now exits 2 after three minutes, where it used to wait.

**One failure of `test_a_run_starts_while_the_last_waits_…` was the machine's.** The air stood still for 3.7 s in frames 60 to 68, before the test had frozen anything. That run's log spans 85 s of the calendar for 10.6 s of the monotonic clock,
and no file of any other job that was looked at was written in those 81 s. So the whole virtual machine had been suspended. Nothing was changed, and the test then passed six times of six on two cores.
