# E16: after its relay was paused and resumed, the viewer's page stayed frozen for 4 s more

**Found by** an independent tester, a model, in Chromium and Firefox.

**Cause.** A resumed relay hands over the few pictures that it held. The page shows pictures as late as the latest of the last 4 s, so it took those for jitter, and held the fresh ones as long.
The server's pacer had the same mistake, bounded by its 0.5 s.

**Fix.** Both forget how late pictures were once there is a gap in the stream.

**Tests.** Those that name E16 in `tests/viewers/test_outages.py`, on virtual clocks. **Cost.** After a gap the page measures jitter afresh, as it does at its start.
