# E76: a finished local HLS master without its first variant was refused as "has not ended"

**Found by** an independent tester, a model, who tried the fix of E73 on real processes. It came from that fix.

**Cause.** A playlist of no known length was taken for live, and FFmpeg takes a master's length only from its first variant.

**Fix.** One of no known length is refused only if it lacks `EXT-X-ENDLIST`. A master goes by the first variant that lists anything.

**Test.** `test_e76_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** None.
