# E82: white lettering on a transparent PNG aired as a blank white screen

**Found by** an independent tester, a model, on real processes.

**Cause.** The alpha channel was dropped, which showed whatever colour it had hidden.

**Fix.** The picture is laid on black, like its bars. The first picture decides: one that is all opaque or all transparent is left as it is, since some screen recorders leave the channel at zero.

**Still open.** A second tester showed that a clip which begins wholly transparent, such as a title that fades in, is never laid on black. No fix was tried. It has an expected failure.

**Test.** `test_e82_…` in tests/video/test_stills.py, which failed without the fix.

**Cost.** Black lettering on a transparent ground stays black on black.
