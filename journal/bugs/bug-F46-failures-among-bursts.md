# F46: short failures among light bursts hold a branch on the base layer

**Found by** an independent tester, a model, on real processes: 2% loss in bursts of 50 ms, a pause of 0.8 s, and a restart 3 s later. Those beyond had the base alone for the 17 s that were left. With no bursts, or one failure, they had five layers within 0.4 s.

**Cause.** Since [F9](bug-F9-signs-that-bursts-give.md), a relay among bursts took no silence for a failure. One failure spends three or four changes: to the base, to nothing, and back. So in the simulator even one often held it.

**Fix.** Bursts that can break the base layer first make it stutter. In bare rows its longest silence was 0.14 s at 2% in bursts of 50 ms, 0.24 s at 3% in 100 ms, and over 0.4 s at 10%.
So a silence of 0.75 s is a failure if the minute before had none of 0.3 s. It frees changes for 2.5 s, and the pictures that it held up are no close calls.

| A row of 6 at 2% in 50 ms: seeds of 8 with somebody still on the base 6 s later | Before | After |
|---|---|---|
| The tester's two failures | 8 | 0 |
| One pause of 0.8 s | 3 | 0 |
| One pause of 1.2 s | 6 | 0 |

**Cost.** Heavy bursts that begin suddenly in a deep row can give such a silence with no warning, and changes are then free for a little longer. Eighteen rows of 10 to 20 hops at 10 to 20% in bursts of 100 ms were simulated for 30 s, before and after. It happened in two, both within about a second of the onset.
All had the same breaches, longest outage and worst-served rate, and one had 8 changes for 7, within the limit outside the onset. With 0.6 s for a stop, 26 more runs of rows, hubs and cities, under bursts or random loss, were no worse either.

**Wrong turn.** With 0.6 s for a stop, `test_f9_a_base_layer_that_bursts_make_nearly_late_...` saw 24 changes a minute. A silence that the base outlasts must stay a sign of bursts.

**Left open in 0.3.0.** A failure of 0.6 to 0.75 s stops the upper layers and looks like a burst, as does any failure within a minute of a stutter.

**Tests.** `test_f46_...` in tests/video/test_restraint.py and tests/simulation/test_heavy_loss.py, which failed without the fix. The second file has an expected failure for what is left.

## With a playout delay

Fixed in 0.4.0. No relay counts its changes or holds a layer back for them any longer, so nothing has to tell a failure from a burst. Both cases in tests/simulation/test_heavy_loss.py now end with all five layers.
