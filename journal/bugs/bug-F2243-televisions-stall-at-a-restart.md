# F2243: a roof's restart left televisions with no segment for over 5 s

**Found by** a tester (a model), on real roofs over IP: 5.5 to 6.2 s, and 13.2 s at `--delay 10`.

**Causes.** The new server held every playlist until it had three segments, which only a newcomer needs. Those also
waited out the delay (F2244). The first began in black, if its keyframe came later.

**Fix.** In a server's first 10 s, a player that did not get its index from it is answered at the first segment. A
segment that begins before its first picture shows that picture. The script's wait fell to 2.0 s.

**Cost.** The numbers still skip the seconds in which the roof was away. In those 10 s a newcomer who skips the index
starts with a shorter playlist.

**Tests.** `test_f2243_*` in tests/hls/test_televisions.py and tests/hls/test_segments.py.
