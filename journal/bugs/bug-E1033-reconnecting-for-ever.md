# E1033: after the run had ended, a viewer's page said "Reconnecting…" for ever

**Cause.** A viewer server died of the same SIGTERM at a run's end as in a restart, and said nothing.

**Fix.** The conductor's `Stop` says whether the show came to its end. The launcher then sets a byte that it shares with each viewer server, before the SIGTERM. Only with that byte does the server say farewell:
a status with `ended` for pages, and `EXT-X-ENDLIST` and 410 for HLS. It stays 3.5 s if anybody has lately been asking without a connection. The page keeps trying, and forgets the end at the next show's first status.

**Not chosen.** A timer in the page, which cannot tell an end from a long failure. A second signal, which would race with the SIGTERM.

**Test.** tests/viewers/test_ending.py and tests/cluster/test_ending.py, in Chromium.
