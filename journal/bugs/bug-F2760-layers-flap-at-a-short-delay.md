# F2760: layers flap where the delay is too short for the path (open)

**Found by** a tester (a model) in simulation, as a lead, and repeated with real roofs' loops on the virtual clock. Eight roofs stand in a line over IP, and nothing fails.

| `--delay` | Each link | Layer changes in a minute at the last roof |
|---|---|---|
| 0.5 s | 1 ms, no loss | 12 |
| 0.5 s | 30 ms, 5% loss | 127 |
| 1 s | 30 ms, 5% loss | 0 |
| 2.5 s | 150 ms, 5% loss | 0 |

**Likely cause, by reading.** The top layers are only just in time, so one that is late falls, and rises at the next keyframe. `Steadiness` counts changes only for orders and thin lines.

**Tried.** The rule of F2052, that a flickering layer must be in time for 3 s before it rises, was widened to this case. That left 10 changes on clean links, and 83 on lossy ones.

**Not tried.** Holding such a layer back once the minute's changes are spent. That cost much rate on bursty links ([holding back a layer](../holding-back-a-layer.md)), so it would have to tell the two apart.

**Test.** tests/standalone/test_short_delay.py is expected to fail.
