# T760: viewers were dark for as long as the clocks had gone back

**Found by** a developer, a model, who tried L110 on real processes. With the clocks 20 s back ffplay paused for 19.5 s, and with 70 s for all 35 s that were watched, though the air was back in 8 s.

**Cause.** A viewer is sent only pictures with higher numbers than its last. The server began afresh for a new run, but a standalone network's run never changes.

**Fix.** It also does so when a picture is due over 1 s before the last one. Viewers were then back 4 to 5.6 s after all cabled nodes were killed and started 30 s earlier, on three cores.

**Test.** `tests/viewers/test_clocks_set_back.py`.

**Cost.** Players must connect again, as they must for a new run.
