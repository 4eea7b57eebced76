# F44: one short failure under light bursts holds a branch on the base layer

**Found by** a tester (a model), with real processes, in a row of 6 at 2% in bursts of 50 ms. After a pause of 1.2 s or a cut of 0.9 s, those beyond had only the base for 10 to 60 s, in four runs of four. At a393a27 they had five layers within 0.7 s.

**Cause.** An attempt at [Y4](bug-Y4-heavy-bursts.md), fe08ed6, kept two changes back after a single close call of the base layer, and counted late pictures as close calls. What a failure holds up comes late too,
and the failure had spent the other changes. The attempt had been measured only under bursts with nothing failing.

**Fix.** That commit is undone, with its tests.

**Cost.** Its small gain is gone: of 20 deep rows under heavy bursts, four pass the four changes a minute, and not two or three.

**Test.** `test_f44_...` in tests/video/test_restraint.py, which failed before the commit was undone.
