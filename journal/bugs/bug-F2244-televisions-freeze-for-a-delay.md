# F2244 and E2245: after a relay's restart, HLS waited out the whole delay

**Found by** a tester (a model). At `--delay 6` one picture stood for 6.2 s, where `/watch` lacked 0.7 s. At 10, a first
television was told that the machine was too busy (E2245).

**Cause.** A relay that has been dark plays early, and a tenth slower until it is back at the delay. A television
cannot slow down, so HLS dated each picture as if it had come at the delay.

**Fix.** HLS takes pictures as they come. Its seconds already slip against air time when the air is slow, and such
a slip now holds the last picture, where it used to show the last second again.

**Cost.** The time has to be lost somewhere. It is now lost a second at a time, about every 10 s, once for each second
of the delay. Meanwhile the relay shares no transcoded segments with its neighbours. Stretching the sound instead would
need a transcoder that keeps state from one segment to the next.

**Test.** `test_f2244_e2245_*` in tests/hls/test_segments.py.
