# Z1620: the signatures' bytes push two tests of the picture over their limits

**Found by** a model, checking changed tests. **Open.**

Both tests ran the encoder without the bytes that it now gives up for [signatures](../signed-video.md), which no broadcast does.
With them, a viewer who falls from three layers to two on a thinned ladder loses 2.05 dB against a limit of 2, in 2 cases of 36. One tint of four is 3.03 levels against 3.

**Tests.** Those marked Z1620 in `tests/encoding/` run both ways, with their former limits.
