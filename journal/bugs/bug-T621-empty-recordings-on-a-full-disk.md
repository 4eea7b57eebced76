# T621: deleting the recording on a nearly full disk made 30 empty files a second

**Found by** an independent tester, a model, on real processes.

**Cause.** D112's fix. A file in which nothing is written yet is shorter than the room that is set aside for its index, and so counted as cut short.

**Fix.** Only a file that has pictures can be cut short.

**Test.** `test_t621_…` in tests/head_end/test_recording.py.

**Cost.** None.
