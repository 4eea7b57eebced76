# T2206: after a step of all clocks, a controller that restarts never works again

**Found by** a model as tester, on real processes. After a leap second and a rolling restart, no order could be stored.

**Cause.** The running nodes keep the old time for as long as they confirm each other, and the new process waited for its right clock to be set.

**Fix.** A gateway's reports say how far its wall clock has been stepped. A head-end or controller that starts, and whose wall clock agrees with that one, takes the time that the others keep. Restarting everybody on the new time was ruled out, since a leap second would then interrupt the show.

**Left as it is.** The field belongs to format 2. A second gateway that reboots after such a step still waits, until the first one stops.

**Test.** `test_t2206` in `tests/standalone/test_own_time.py`. The script passes.
