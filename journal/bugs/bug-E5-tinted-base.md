# E5: the base turned a black table purple

**Found by** an outside check, a model.

**Cause.** At the coarsest quantizers, colour is predicted from the neighbouring blocks and hardly corrected, so pink spreads over grey.

**Fix.** Regular keyframes are drafted with more care. A keyframe that somebody waits for has no time for that. If it has to be blurred to fit, it is now blurred more, and quantized at 46 and not 63.

**Test.** `test_e5_the_base_does_not_tint_…` in tests/encoding/test_faithfulness.py allows 3 levels. On seven grids whose quick keyframe is blurred, the tint was 3.0 to 11.3, and is 1.8 or 1.9. With a draft it is 1.0 to 1.8.

**Left open at first**. A quick keyframe that just fits unblurred is made as before, and one grid of the eight gives 5.6. That is the expected failure. Of 21 grids from 17 to 97 pixels, 15 gave 3.0 to 5.6.

**Tried, and not kept.**

- Quantizers of 50 to 56 for the blurred keyframe gave 2.4 to 6.9, by no pattern.
- Stopping every quick keyframe at 58, or giving the base the finest colour quantizer, took a fifth off the colour error of three real clips. But either took the loss of a viewer who falls a layer from 1.98 dB to over the 2 that its test allows.
- Changing the colour quantizer for keyframes alone leaves libvpx with a picture that no decoder sees.
- Measuring the tint of each quick keyframe, and blurring one that had any, took the worst of those grids to 4.3, but the best from 1.8 to 3.2. It never fired on the three real clips.
- Slower real-time speeds change nothing in the colour, and a draft takes 0.2 to 0.4 s at any speed.

**Cost.** The base of three real 720p clips, for 3 s, with a quick keyframe every half second, which is the worst case:

| | Mean colour error | RMS brightness error |
|---|---|---|
| Before | 11.9, 6.6, 6.5 | 28.5, 9.6, 10.8 |
| After | 10.4, 6.6, 5.6 | 31.3, 9.6, 11.8 |

## Mending it in a later picture

The keyframe itself cannot be had without a tint, in its time and its bytes. At 9 kB, on the grid of 45 pixels and two real clips:

| Quick keyframe | Colour error | RMS brightness error |
|---|---|---|
| As it is | 4.8, 4.6, 5.0 | 8.7, 9.0, 10.5 |
| An encoder of its own, with the finest colour quantizer | 3.3, 3.7, 4.2 | 8.7, 9.4, 10.8 |
| Coded coarsely, and its brightness again at 54 with the true colours | 3.5, 2.7, 3.1 | 22.6, 10.5, 12.4 |

Subtracting the measured tint from the source and coding again took one grid from 10.4 to 8.2, and another from 4.5 to 6.4.

**Fix.** The picture after a quick keyframe is coded as usual. If it is then off by over 2.5 levels, it is coded again at quantizer 36 or 42, from its own coarse brightness and the true mean colour of each block (encoding/tint.py).
If that does not fit the queue, every third picture tries, up to the tenth.

| Base, for 15 pictures from a quick keyframe | Colour error of the fifth picture, and the last | RMS brightness error |
|---|---|---|
| Three real clips, before | 10.1, 5.3, 6.3; 8.9, 3.2, 4.9 | 36.3, 9.0, 11.3 |
| After | 4.0, 1.7, 1.6; 4.7, 1.7, 1.8 | 38.1, 9.0, 11.4 |
| A still grid and two that pan, before | 3.7, 3.7, 4.1; 2.2, 3.6, 4.0 | 7.7, 28.4, 22.4 |
| After | 1.3, 3.7, 3.0; 1.2, 2.3, 3.0 | 7.5, 28.4, 22.6 |

**Tried, and not kept.** Mending the keyframe itself, in place of the next picture, always fitted, and left 1.4 to 3.0 levels at once. But the base then left out a picture, even of the built-in one, which fifteen tests forbid.
Falling back to quantizer 48 at the first picture left 3.6 and 3.9 on two of the clips.

**Test.** `test_e5_a_tint_that_…` allows 3 levels from the second picture on. It replaces the expected failure, which asked that of the keyframe.

**Cost.** The keyframe, and the pictures until there is room, are still tinted. Mending takes one or two more encodings of the base at each try. The clips' first 15 pictures took 5 to 16% more bytes, which the rest of the second pays back.

**Still open.** The quick keyframe itself, for which no way was found beyond those above. `test_e5_nor_…` is its expected failure again, and bounds the tint by 7 levels.
