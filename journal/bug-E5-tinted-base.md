# E5: the base turned a black table purple (partly open)

**Found by** an outside check, a model.

**Cause.** At the coarsest quantizer, colour is predicted from the neighbouring blocks and hardly corrected, so pink spreads over grey.

**Fix.** The first build of 0.3.0 drafts regular keyframes with more care, which mostly cures it. A keyframe that somebody waits for has no draft, and its tint lasts until the next. That part is open.

**Test.** `test_e5_the_base_does_not_tint_…` in tests/video/test_faithfulness.py: 1.6 levels with a draft, and 5.2 without, which is an expected failure.

**Tried or weighed.** The finest colour quantizer that VP9 allows brought the 5.2 only to 4.4, and cost brightness detail. It was taken out.

**Cost.** None.
