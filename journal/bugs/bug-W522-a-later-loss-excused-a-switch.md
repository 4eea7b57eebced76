# W522: a loss after a late switch excused it

**Found by** an independent checker, a model, which [read c5b91e6c..f061c24c](../checking-the-kinder-judges.md).

**Cause.** The audit read `lost` by whole seconds, so the rest of the switch's second counted.

**Fix.** It reads up to the frame of the switch. A later loss counts only for a lag that has outlasted 32 frames, by when the relay has sent and been judged on the earlier losses.

**Tests.** The cases named W522 in tests/audit/test_excuses.py.

**Left.** A fault up to 0.5 s after a switch still lifts the rule, since one that nobody ordered is dated when it is noticed.
