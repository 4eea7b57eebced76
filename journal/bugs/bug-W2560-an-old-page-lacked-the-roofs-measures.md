# W2560: during an upgrade the page called a playing roof dark

**Found by** `finds/truth/rolling-upgrade.py --old` with a real 0.5.0, in 4 runs of 5. With new controllers and the old page, a roof was killed and came back. `notice` at that roof then exited 1, since the page listed it as dark while its viewer played. With 0.5.0 on both sides 6 runs of 6 passed.

**Cause.** A page of 0.5.0 ends a roof's darkness when that roof's own measure of it comes, or else 2 s after the last sign. [Running totals](../running-totals.md) replaced those measures, and the new controller stopped passing them on, though the roofs of 0.5.0 still sent them. It also stopped saying which gateways have thin lines, so the old page took those to bring every layer. The manual upgrades controllers before the page.

**Wrong guess.** I first suspected the new rule that a link is down while either end says so, since the page also showed four epochs stored and not yet running. Those were only the orders of the last second.

**Fix.** `for_old_pages.py` keeps both, and the survey carries them. It costs nothing once the roofs are new and format 2 is on.

**What remains.** A page that is rolled back while the roofs are new gets no measures, and lists a returning roof as dark for up to 2 s too long. The manual now says to roll back in the reverse order.

**Test.** `test_w2560_...` in tests/released/test_format_1.py. The script then passed in both of two runs.
