# W626: switching back to a film cost a flash of the slate and 7 s more of its backup

**Found by** an independent tester, a model, on real processes, with a 1080p film that has a keyframe every 8 s.

**Cause.** A film that has rested must seek. That took longer than the head-end waits for a file, and so counted as a failure, after which a source must be steady for 5 s.
The film had also been put on the air before it was asked for a picture.

**Fix.** A source that has rested is asked first, and goes on the air with its first picture. The wait for that is no failure.

**Test.** `test_w626_…` in tests/sources/test_switcher.py.

**Cost.** None. `/status` still calls the film `down` while it seeks.
