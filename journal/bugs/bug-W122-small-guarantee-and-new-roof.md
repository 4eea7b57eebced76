# W122: a small guarantee read as 0, and a new roof was listed as a failure

**Found by** a tester, a model, in a browser.

**Causes.** The page rounded every rate to two decimals. The list of failures charged all darkness to some line, also a new roof's wait for its first picture.

**Fix.** Rates under 0.1 Mbps keep two digits. That wait is charged to no line, and still shows as dark for maintenance.

**Tests.** Those named W122 in tests/web/.
