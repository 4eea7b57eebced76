# W2035, second half: all televisions on `medium.m3u8` counted as one viewer

**Found by** a tester (a model). Five players were 1 in `/status`, and two in different qualities swung the ask.

**Cause.** A player was known by the token in its index, so all who skipped the index were the same player.

**Fix.** Each player takes a segment once. So the Nth request for a segment with no token counts as the Nth such
player of that quality, until no segment has had so many for 10 s.

**Rejected.** A redirect to an address with a token counts a new player at each reload, if the player reloads the
first address. An index in place of the playlist breaks those who are playing as their roof is upgraded. Address and
`User-Agent` do not part televisions behind one router.

**Cost.** A request that is repeated counts as one more viewer for 10 s.

**Test.** `test_w2035_*` in tests/hls/test_televisions.py.
