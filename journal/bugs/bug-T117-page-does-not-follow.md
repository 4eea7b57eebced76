# T117: the viewer's page never followed its access point to another relay

**Found by** an independent tester, a model, on real processes. It said "Reconnecting…" for good.

**Cause.** The page knew only its relay's address.

**Fix.** The page is told the front port's. While it cannot connect it asks that, and goes to where it is sent, if that place answers. Its HLS fallback does the same. The old relay also gives up its transcoder at once: on a machine with room for one, the new relay was refused for 10 s.

**Tried or weighed.** Reloading when the old relay redirects is simpler, but fails where that relay has gone, which is a likely reason for a move.

**Test.** `test_t117_…` in tests/viewers/test_moves.py and tests/hls/test_faults.py.

**Cost.** A page that cannot connect asks the front port every 2 s. Its policy now lets it fetch from any http address.
