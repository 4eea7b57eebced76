# F6: after a long cut, a relay stayed dark for as long as its clock had gained

**Found by** two independent testers, both models, in `simulate` and once on real processes.

**Cause.** A relay that heard nobody counted frames by its bare oscillator. A fast one ran ahead, and stepped back at the first packet. Every frame that the relay had stored was then in the future,
among them that of its last look at the pictures, so it handed on none until the time had caught up.

**Fix.** `Clock.frame_at` gives the earliest frame that it can be: by the measured rate less the clock's error bound, or by the fastest drift that is allowed, whichever is later. The frame
then only ever steps forward, which every part of a relay already bears, since a pause does the same. Resetting each timer at a step back would have had to be remembered for every new one.

**Test.** `test_f6_...` in tests/simulation/test_long_absences.py, with cuts of 2 and 24 hours at 1,000 ppm.

**Cost.** One more evaluation of the bound at each wake.
