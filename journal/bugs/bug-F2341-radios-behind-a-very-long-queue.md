# F2341: radios behind backhaul that is far slower than its file go dark (open)

**Found by** a model as developer, by reading, while mending [F2042](bug-F2042-a-queue-darkens-those-behind.md). It has not been run on real roofs, where radios behind an unstated 1.2 s play without a gap.

**Cause.** Radios need a lease that outlasts the way of their stamps, and every repair in the city waits out a lease. So the leader allows only 1.6 s beyond the mesh file (`controller/late_stamps.py`). A queue counts a quarter more than it is, so one of about 1.3 s is enough. The video may still be within the delay. Roofs with only backhaul are not affected.

**What might cure it.** A lease for each island of radios that interferes with no other. It was not built.

**Test.** `test_f2341` in `tests/controller/test_late_stamps.py` is expected to fail.
