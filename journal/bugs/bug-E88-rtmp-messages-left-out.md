# E88: RTMP aggregates were dropped, and some commands could not be read

**Found by** an independent tester, a model, with a hand-made sender on real processes.

**Cause.** The server knew only what ffmpeg and OBS send.

**Fix.** Aggregates are taken apart. Commands may be AMF3, and hold any AMF0 value. Reading a command stops at a value that it cannot make out, where it used to refuse the sender.
MediaMTX was tried in its place, and has the same faults (../ingest.md).

**Test.** `test_e88_…` in tests/sources/test_rtmp_senders.py.
