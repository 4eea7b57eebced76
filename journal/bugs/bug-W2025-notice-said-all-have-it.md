# W2025: `notice` said that access points had a notice which did not

**Found by** testers (models): at an access point that its roof did not serve yet, after a restore, after a roof's
reboot that the page missed, and for a notice that ended before it was counted. A withdrawal at one of two places
also reset the other's count, and one under a notice for everywhere did nothing in silence.

**Cause.** No relay said what it held. The page took a relay that had played for a round to have the notice.

**Fix.** A viewers' server tells its relay the serial of the board that it took. That reaches the page in the roof's
account, or under the emulator in the relay's note to the conductor, and one piece of code counts both. The
inference is deleted. The board takes each new serial of the orders, so a page that has just started needs no
history. The command keeps the last count of a notice that ends, and says when a withdrawal leaves one standing.

**Cost.** While notices stand, each order makes every real roof send one fact. In format 1 roofs cannot say, so
`/status` gives them as `unknown`, and the command fails only for the dark.

**Tests.** `test_w2025_*` in tests/web/test_notices.py. The first replaces the test of the inference.
