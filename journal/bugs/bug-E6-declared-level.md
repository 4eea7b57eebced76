# E6: five layers needed more than the declared VP9 level

**Found by** the project's documents.

**Cause.** The page declared level 3.1, which allows 37 million samples a second. Five layers can need 138 million.

**Fix.** The first build of 0.3.0 declares level 4.1, which allows 160 million, and shortens what a viewer decodes.

**Test.** `test_e6_…` in tests/video/test_faithfulness.py.

**Cost.** None.
