# F1172: a drained roof sent video in a rescue

**Found by** the swarm: `--seed 16 --relays 20 --head-ends 2 --maintenance --growth --lossy`. The audit reported `video-while-drained` for one frame.

**Cause.** The roof restarted during the rescue of a plan that drained it, and the first row that it heard was of the next plan, which did not. It went by its newest row, and so sent for the rest of that rescue.
The audit saw only the frame in which the roof had been drained again.

**Fix.** In a rescue a relay goes by its row of the plan beneath as well as by its newest. If it lacks that row, it waits for a stamp to clear it.

**Test.** `test_f1172_...` in tests/simulation/test_known_breaches.py.
