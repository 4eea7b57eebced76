# E79: a live MP4 with fragments of over 3 s broke once after each start

**Found by** the developer of E52's fix, a model, and kept by E67's. With `ffmpeg -listen 1` and fragments of 5 s, it timed out after the first.

**Cause.** The fragments' length is known only once the stream is open, and PyAV has no way to set another timeout then.

**Fix.** PyAV keeps the object that it was given, and takes its value at each `demux`. So it gets one whose value can change.

**Test.** `test_e79_…` in tests/video/test_live_fragments.py, which failed without the fix.

**Cost.** PyAV does not document this. It is pinned to one major version, and the test fails if it changes.
