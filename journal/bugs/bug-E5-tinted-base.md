# E5: the base turned a black table purple (partly open)

**Found by** an outside check, a model.

**Cause.** At the coarsest quantizers, colour is predicted from the neighbouring blocks and hardly corrected, so pink spreads over grey.

**Fix.** Regular keyframes are drafted with more care. A keyframe that somebody waits for has no time for that. If it has to be blurred to fit, it is now blurred more, and quantized at 46 and not 63.

**Test.** `test_e5_the_base_does_not_tint_…` in tests/video/test_faithfulness.py allows 3 levels. On seven grids whose quick keyframe is blurred, the tint was 3.0 to 11.3, and is 1.8 or 1.9. With a draft it is 1.0 to 1.8.

**Still open.** A quick keyframe that just fits unblurred is made as before, and one grid of the eight gives 5.6. That is the expected failure. Of 21 grids from 17 to 97 pixels, 15 gave 3.0 to 5.6.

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
