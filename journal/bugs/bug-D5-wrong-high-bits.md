# D5: a wrong clock chose the wrong high bits of the frame number

**Found by** earlier outside checks (a clock that boots 400 s slow), and by an independent tester, a model, reading the code (a cut of days).

**Cause.** A header has 16 bits of the frame number, and a relay took the rest from its own clock.

**What the first build of 0.3.0 mended.** It takes the rest from a stamp's pulse, which cures the boot. `test_clocks_may_start_up_to_a_day_apart` holds that.

**What it left.** After a cut of days at 1,000 ppm, the first packets that a relay hears may have no room for a stamp. It rightly took no time from them, but it still dated their lease by its own
fast clock, and so believed in a lease 65,536 frames too long. And with frames of 1 ms and a wide guard, a clock can stay good for longer than a stamp's pulse can date anything.

**Fix.** A relay's frame is now the earliest that it can be (see F6), so bits that it widens can be too early but never too late, and a lease that is too early has ended. A relay whose stamp is 16,384 frames old is silent.

**Tests.** The two `test_d5_...` in tests/simulation/test_long_absences.py. The first fails without the fix, by a lease that is too long. The second is of the new rule alone; that case was reasoned, and not played.

**Cost.** None.
