# Z1620: the signatures' bytes push two tests of the picture over their limits

**Found by** a model, checking changed tests. **The tint is fixed, and the fall is open.**

Both tests ran the encoder without the bytes that it now gives up for [signatures](../signed-video.md), which no broadcast does.
With them, a viewer who falls from three layers to two on a thinned ladder loses 2.05 dB against a limit of 2, in 2 cases of 36. One tint of four is 3.03 levels against 3.

**Tests.** Those marked Z1620 in `tests/encoding/` run both ways, with their former limits.

## The tint

**Cause.** The signatures only showed it. A tint of about 3 levels is too faint for quantizer 36, so the picture that was to mend it took 180 to 460 bytes, changed next to nothing, and counted as the mending.

**Fix.** If that picture is still tinted, it is coded once more at quantizer 30, and kept if it fits. The test has its former limit, and a fifth grid that failed too.

These are 33 grids of 35 to 99 pixels, signed, for 14 pictures from a quick keyframe.

| Finer quantizer | Mean tint of the second picture | Grids at 3 levels or more, in the second picture and the last | Bytes of the base |
|---|---|---|---|
| None | 2.57 | 7, 1 | 590,646 |
| **30** | 1.81 | 4, 0 | 602,004 |
| 28 | 1.75 | 4, 0 | 606,583 |
| 24 | 1.92 | 4, 0 | 613,617 |

The four that remain are mended in a later picture, since the queue has no room in the second.

## The fall

A viewer who falls keeps the upper layer's touch-up in the picture that it predicts from, and no later picture takes that out. The loss grows until the next keyframe: 0.5 dB at first and 1.9 at the end, even with no signatures.
So ten bytes of a tag only tip it over. A cure would keep the lower layer's picture in a reference of its own, which changes how every chain is coded. No constant was tuned to win the 0.05 dB, since a viewer would gain nothing.
