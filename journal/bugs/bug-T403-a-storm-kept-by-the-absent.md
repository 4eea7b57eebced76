# T403: a district that is cut off in a storm keeps the storm going

**Found by** a tester, a model, on real processes. A trunk relay died while all links lost 40%. Long after the loss had ended the rest had two layers, and the next rescue never ended.

**Cause.** The weather is the median of the last measurements, and most of those came from roofs that could no longer take them back. Their word that they were short of layers stayed too.

**Fix.** Both are forgotten once a relay has been cut off for 3 s. The wait is there because a storm makes links seem down for moments.

**Test.** `test_t403_*` in tests/simulation/test_after_weather.py.
