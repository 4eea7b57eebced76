# E1032: HLS segments went sooner than RFC 8216, 6.2.2, allows

**Found by** a reviewer, a model. They were kept for 12 s after leaving the list where 13 are owed, and for as little as 1.6 s after a viewer server was killed.

**Cause.** They were kept by count, and only the listed ones were saved for the next server. All were also dropped at once when the transcoder stopped.

**Fix.** Each is kept for 14 s by the clock after it has left the list, or after its playlist is given up. The memory that outlives the server has room for 40.

**Cost.** Up to 20 MB for each relay that transcodes at 4 Mbps, where it was 6.5 MB. Segments of a playlist that was given up do not outlive their server.

**Test.** `test_e1032_…` in tests/hls/test_faults.py.
