# F2207: a gateway's clock 0.15 s ahead freezes radio roofs

**Found by** a model as tester, on real processes. Two roofs got about 250 of 860 pictures, while the page said Live.

**Cause.** Pictures were dated in those roofs' future. That is the trigger of the last two causes of [W2031](bug-W2031-a-quick-link-reads-as-cut.md). I did not trace this case apart from it.

**Fix.** That of W2031.

**Test.** `test_w2031_gateways_whose_clocks_are_apart` in `tests/standalone/test_real_links.py`. In the script no roof is frozen, and each gets 855 pictures or more.
