# W62: the page's darkness was too high after mass deaths

**Found by** an independent tester, a model: `dark_ap_s` was 14% above the audit's. Restarting all of harbor-district three times gave 1,694 against 1,579, and a longest outage of 2.23 s against 1.80.
So an outage of 2.8 s could leave the page saying *broken* for good.

**Cause.** A relay's report that it has video again arrives 0.1 to 0.4 s late when many restart. The page dated a spell's start by the report, but its end by the report's arrival.
The outage behind the promise was dated by arrival at both ends, so a late report of a break could also hide a breach.

**Fix.** Both ends are dated by the relay's report, in the totals, the failures' lines and the outages.
With 79 relays restarted three times the page gave 756 against the audit's 766, and the same longest outage. With all 199, on a loaded machine, it gave just what the relays had said, 1,626.
The audit gave 1,772 there, since it also counts breaks that the air shows and no relay reported.

The first version of this counted the launch's own darkness when it ended, so a launch of over 3 s read *broken*.

**Test.** `test_w62_darkness_lasts_as_long_as_its_relay_says_however_late_the_news`.

**Cost.** `dark_ap_s` and `longest_outage_s` can fall when the news arrives, and *broken* can show for that moment. A Prometheus counter may not fall, so it stands still until the total has caught up.
Holding back the last second of every spell would have kept all of them rising, but a failure's line would then say "nobody went dark" for its first second.
