# E2445: a visible ASS line was dropped

**Found by** a tester (a model), with `finds/second-viewers/visible-ass-line-dropped.py`. **Fixed.**

**Cause.** The filter of transparent text knew `\alpha`, and not that `\1a` to `\4a` undo it in part.

**Fix.** Text is left out only while all four parts of its letters are transparent.

**Test.** tests/sources/test_subtitles.py. It failed before the fix.
