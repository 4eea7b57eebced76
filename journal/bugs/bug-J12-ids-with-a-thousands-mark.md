# J12: a link to `1,105` did not find the site `1105`

**Found by** an independent tester, a model, as a lead. The link was dropped, and listed as one to an unknown id. In a column of neighbours it became links to the sites 1 and 105.

**Cause.** The loose match of names knew a spreadsheet's decimals and exponents, but not its thousands marks.

**Fix.** `ungrouped` in maps/importing/joining.py. An exact id still wins, and a cell of neighbours is still a list if every part of it is a site.

**Tests.** Those that name J12 in `tests/maps/test_weak_evidence.py`. **Cost.** With only a table of links, `1.105` and `1105` are one site, which is listed.
