# W15: the page misdescribed thinned layers and fallbacks

**Found by** earlier checks from outside, by models. The other half of W15, about replay, has another cause.

**Cause.** The page's sentences named only the lowest thinned layer, with a rate that left out the others. What was wrong about fallbacks was not written down, and they have since become the rescue.

**Fix.** The first build of 0.3.0 names every thinned layer among those that an access point gets, with the rate that they then carry, and says when a rescue holds the city on the base.

**Tests.** Those that name W15 in `tests/web/test_operator_monitor.py`. They failed when only one layer was named, and without the rescue's reason. **Cost.** None.
