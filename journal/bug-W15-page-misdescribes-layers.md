# W15: the page misdescribed thinned layers and fallbacks

**Found by** earlier checks from outside, by models. The other half of W15, about replay, has another cause.

**Cause.** The page's sentences did not account for every thinned layer in a rate, nor for a fallback as the reason for a missing layer.

**Fix.** The first build of 0.3.0 names every thinned layer among those that an access point gets, with the rate that they then carry, and says when a rescue holds the city on the base.

**Tests.** Those that name W15 in `tests/web/test_operator_monitor.py`. They failed when only one layer was named, and without the rescue's reason. **Cost.** None.
