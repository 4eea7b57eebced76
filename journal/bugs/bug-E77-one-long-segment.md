# E77: one long segment in a live playlist made a segment that never came cost 4.7 s of slate

**Found by** an independent tester, a model, who tried the fix of E74 on real processes. It came from that fix.

**Cause.** What is in hand was guessed from the longest segment that is listed, however old.

**Fix.** Each track adds up the lengths of the segments that it has asked for, and so knows when they will have been played. A segment is awaited until then, or for its own length,
which passing it over would cost anyway. E74's bound stays as the most, for playlists that overstate their lengths and for a reader that has fallen behind.

**Weighed.** The read-ahead queue runs dry a second before the timeline does, so going by it would lose segments that E66 saves. Going only by what is in hand would lose all of E74's once nothing is.

**Test.** `test_e77_…` in tests/video/test_hls_faults.py, which failed without the fix.

**Cost.** Where a long segment is listed, a late one that comes after both bounds is now passed over.
