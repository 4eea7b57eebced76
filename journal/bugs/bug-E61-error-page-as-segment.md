# E61: an error page in the place of a live fMP4 segment gave the slate for good

**Found by** an independent tester, a model, on real processes. A proxy's page had status 200. A segment that was cut short did the same, until E54's fix.

**Cause.** The MP4 reader took the text for a huge box, and a live playlist never ends. E54's fix told an MP4 segment by its first bytes, and so let the page through.

**Fix.** The playlist's `EXT-X-MAP` says that its segments are boxes. One with no media counts as missing, as in E56.

**Test.** `test_e61_…` in tests/video/test_fragments.py, which failed without the fix.

**Cost.** None known.
