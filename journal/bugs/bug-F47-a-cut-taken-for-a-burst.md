# F47: a short cut is taken for a burst, and holds a relay on the base layer

**Found by** the benchmark of bad nights. Night 206, which has no loss, fell from at least 0.84 of hindsight to 0.62. After a cut of 0.6 s, one relay had only the base for the 19 s that were left.

**Cause.** Packets missed in a gap of up to 0.64 s count as a burst. Since [F9](bug-F9-signs-that-bursts-give.md), one burst makes a relay doubt every sign of failure for 20 s, even past ones. The changes that the night's earlier failures had made then counted, and left it none.
It is not [F46](bug-F46-failures-among-bursts.md): this relay's base never stopped, and that fix alone changed nothing.

**Fix.** A relay's first burst is no sign of bursts if it lasted over 0.3 s, which is three of the longest that the promises cover. The night's worst-served rate rose from 1.49 to 1.99 Mbps, which is 0.83 of hindsight.

**Cost.** Bursts that begin with so long a one are believed only from the second. F46's runs under standing loss had this change too.

**Left open in 0.3.0.** A shorter cut, or a second one, still looks like a burst. With that cut shortened to 0.28 s, the night is as bad as before. Waiting for two bursts, or keeping past signs, would free what F9 found must count, and was not tried.

**Tests.** `test_f47_...` in tests/relay/test_neighbours.py, which failed without the fix, and an expected failure in tests/video/test_restraint.py.

## With a playout delay

Fixed in 0.4.0. No relay counts its changes or holds a layer back for them any longer, so nothing has to tell a failure from a burst. `test_f47_...` in tests/simulation/test_heavy_loss.py has the short cut and the repeated one.
