# F432: sound with 32 channels cost a feed its picture

**Found by** an independent tester, a model, on real processes. 

**Cause.** FFmpeg cannot mix down channels whose places it cannot guess, and its error ended the connection.

**Fix.** The first two are then played, and the log says so.

**Test.** `test_f432_…` in tests/sources/test_odd_senders.py.

**Cost.** None.
