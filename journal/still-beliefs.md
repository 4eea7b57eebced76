# Beliefs that hold still under standing loss

## The problem

With 12% loss on all of lantern-bay's 4,188 links, nothing changed for 20 s, yet the leader committed 22 plans and ran two rescues. One sender that seems to lose more
thins the ladder for everyone, and with so many links some always does.

| Cause | Change |
|---|---|
| A rate's band was applied before it was compared with the weather, so an early rough rate stayed, and gained the weight of later samples | The band is applied last |
| One step of rounding put a well-measured link outside the weather | A link shares it within a factor of 1.4 |
| A listener's 50 packets can show 2% on a link of 12%, and then four missed turns called it down | It is given the patience that all the relay's links together call for |
| The first report of new loss was mixed with the dry second before it, so the weather crept up through six plans | It waits one review, and a rough rate is confirmed once |
| A link of 20% was often reported as unusable | A relay reports over 20% only when four sigmas say so |

With the first three, the same city took 3 plans in 11 s, where it had taken 19.

## Bursts

Each relay learns patience from its own first burst, and each of those cost a plan. The leader now learns it from the first two links that come back soon and lossy, and then waits 0.4 s before it believes a link down.
Old-town in bursts went from 18 plans to 8. The price is that a real cut is repaired 0.4 s later while bursts last.

Lantern-bay's far corner still takes about a plan a second at first. A link between listeners carries 7 packets a second, so it looks clean until a plan uses it. Each repair
moves to such a link, and learns better. A weather for each district might cure that, but clean links are never reported again, so the leader cannot tell them from unmeasured ones. I did not try it.

## The border of unusable loss

A relay behind a link that was wrongly believed unusable lost its sender's spare slot, and went dark. Its sender now keeps room for the base at 20% loss. Doing that for every unusable link took a layer from
others for a link of 50%, so it stops at 40%, which no rounding or chance reaches.
