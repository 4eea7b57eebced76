# W59: an emptied backup file read as ready

**Found by** an independent tester, a model, as a lead after W47's fix.

**Cause.** The look at a resting file asked only whether it could be read.

**Fix.** A file that has changed since the last look is opened, and must have a picture.

**Test.** `test_w59_…` in tests/video/test_switcher.py, which failed without the fix.

**Cost.** One more opening for each change. A file that is still being written is opened every second.
