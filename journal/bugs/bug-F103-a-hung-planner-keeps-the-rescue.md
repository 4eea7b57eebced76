# F103: a hung planner keeps the city in the rescue

**Found by** a tester, a model, who stopped the leader's planner processes and killed a relay. The rescue was still running 10 s later.

**Cause.** Only a repair ends a rescue, and a job was given 60 s.

**Fix.** A planner with a job is looked at every 0.1 s. If it has been stopped or asleep, and has used no CPU, five times in a row, it is killed and the next process takes the job.
A shorter deadline would have killed honest repairs of large cities on busy machines.

A user's own scheduler may sleep, since it may wait for a solver. It keeps the 60 s, and so does a planner that spins.

**Test.** `test_f103_*` in tests/controller/test_planner_worker.py.
