# E5: a still picture slowed the whole air

**Found by** an independent tester, a model, on real processes: 0.24 to 0.46 of real time.

**Cause.** Each lap opened and decoded the file again, and a still's lap is one picture.

**Fix.** A lap of under half a second is repeated from memory for 3 s. The air then ran at 1.00.

**Test.** `test_e5_a_still_…` in tests/video/test_loops.py.

**Cost.** None.
