# E1550: a relay's only television lost up to half of its pictures

**Cause.** Each request for a playlist took the player out of the count and put it back. A server tells its relay of the first change at once, and of the next half a second later. Meanwhile the relay counted nobody, and sent nothing.
Every relay then had other holes, so none shared a segment either. That is how it was seen: eight televisions at eight relays cost six times the CPU of one.

**Fix.** The count changes only with the player's quality, and the new layers are counted before the old are taken away.

**Test.** `test_e1550` in tests/hls/test_channel.py. One that looked for missing pictures passed before the fix, since the tests' player asks so often that the count was never sent at zero.
