# K11: an interrupt cut a break short

**Found by** a checker, a model, by reading. A break that began 3 to 4.2 s before an interrupt read as kept.

**Cause.** The last 1.2 s are not counted. The conductor lets the air run on for a long darkness (W74), but knows nothing of starvation.

**Fix.** Those frames are on record. So in a real run the audit follows a break that began within the count through them, and takes its whole length if that passes 3 s.

**Not chosen.** Running on at every interrupt would count the ends of machines that are stopped in the same moment.

**Tests.** `TestAnInterrupt` in tests/audit/test_excuses.py. **Cost.** None. The last 0.05 s are still left out, since a row may be on its way.
