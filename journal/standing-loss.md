# Believing a link's loss slowly

## The problem

In drifting weather 0.3.0 committed 65 to 115 plans a minute on lantern-bay, and a model showed that a fixed plan with local shedding beats every rule that thins the city for a squall.
But loss that begins unannounced on every link does need a new ladder, within the three or four seconds that the buffer absorbs.

## The design

A belief has two parts. The *weather* is the median rise over all well-measured directions, and counts at once. A direction's *standing* loss begins as the mesh file's, and takes a
measurement only when that has stayed far from it. This replaced `weather.py`, `samples.py` and the rules for falling rates. The old weather was taken at the gateways' links, which in drifting loss is
five noisy samples, and a squall there would have been the whole city's.

| How long a far measurement must stand | lantern-bay-fair | lantern-bay-real |
|---|---|---|
| 4 s for all (stopped after 57 s, no rate) | 35 plans a minute; every 4 s the ladder was thinned and won back | 40 plans a minute |
| 15 s for all, and no rule for crossing 20% | 4.26 Mbps, 17 plans | 2.03 Mbps: a listener behind a link that had turned bad waited |
| 15 s, but 4 s for a change of over six times or a link that turns unusable | 4.62 Mbps, 20 plans | 2.52 Mbps, 60 plans |

Other fixes came in between the rows, so they are not one change apart. Most of lantern-bay-real's plans are repairs round links that have turned unusable, and improvements for raises.

## Wrong turns

- News needed three sigmas, with bursts counted as one piece of evidence each. Then 20% in bursts of 100 ms was never news. Bursts now make only a *sudden* change less sure, and news is spaced 0.6 s apart.
- A gap after which the link had been called down was not counted as loss. On a bursty link every burst was such a gap, so its relay never learnt patience, and called it down twice a second.
- A report on 50 packets from a link that loses 95% could come out as 20%, and be adopted. Samples now keep 100 packets, and under 64 count for nothing.
- At the onset of 20% bursts, 19 links were called down before relays had learnt patience, and the leader called the rescue with nobody dark. While bursts are about, only relays that say they are dark count.
