# W2028: the page stated wrong causes as certain

**Found by** models as testers, on real processes over IP.

| It said | Cause | Fix |
|---|---|---|
| A cut link, for a dead roof with one way in | No node can tell them apart. | A cut beside a silent roof is "cut, or the roof down". The log's line is reworded if the silence shows within 3 s. |
| Cut links, for a roof that was coming back | It is heard before its links are reported up. | They are not listed in its first 2 s on the air. |
| A failure, for a planned restart | See [W1784](bug-W1784-planned-darkness-called-a-failure.md). | |
| A cut cable, for a removed gateway | The leader calls it unfed, and the page passed that on. | Only a gateway that stands can lack its cable. |
| "Darkness at" a roof where nobody was dark | A relay complains after 0.4 s, which the delay may hide. | The words are "a break in the video to" it. |

**Cost.** None.

**Tests.** Those named W2028 in `tests/standalone/test_tallies.py`.
