# The size of the trouble

**Problem.** In rough nights 1 to 12, a jammer in one district or a mast that restarted called the city-wide rescue. Each such night spent 5 to 12% of its viewers' time on the base layer, where the others spent under 1%.
Meanwhile three disasters broke promise 4 because the rescue came too *late* ([F810](bugs/bug-F810-disasters-on-new-seeds.md)). Six triggers decided it, and none of them looked at what share of the city was dark.

All runs are simulated, and each figure is of one run. A *break* is a run's longest outage or starvation.

## First, no rescue at all

I took out every trigger but a reboot of most relays and loss everywhere, and patched whatever the lease.

| Runs | Broke promise 4 | Longest break, s | |
|---|---|---|---|
| Rough nights 1 to 9 and 12, and lantern-bay-real's festival with seeds 5 and 6 | 0 of 12 | 2.16 | Nights 1, 4 and 7 fell from 5 to 7% of base-only time to under 0.3%. |
| `mass` from 7300000 | 1 of 12 | 8.53 | That one darkened 800 of 900 relays. |
| `loss` from 7300000 | 1 of 12 | 3.30 | |
| `downpour` from 7300000 | 10 of 12 | 8.66 | |

So small trouble never needed the rescue, and large trouble cannot do without it. A patch for half of the city took the upper layers from as many as the rescue does. Each repair under it changed 250 to 420 rows,
and in `loss` 7301007 the last table crossed the dark in 3.4 s with no newer epoch behind it. My guess had been that pacing the epochs would cure that run. It would not have.

## The rule

The leader estimates how much of the city is still dark. Under a tenth it only patches. Above, the rescue has a deadline, which is earlier the less is known. "The rules in 0.5.0" below has the table.
That replaced the triggers for a patch that is too slow, too late or too deep, for a lease that is too long for a patch, and for a lone overdue relay. With no leader, any overdue relay still calls.

The estimate is the hard part, since the dark are slow to speak: in `downpour` 7300005, 438 relays had no video and four had said so.

| Estimate | Result |
|---|---|
| Those that have lost their path, or that no sender reaches but through the dark | `downpour` 7300005 and 9206 took 3.42 and 3.11 s. The links by which others seemed to be reached were as bad. |
| Those below the dark in the *tree*, once four failures are known | 2.72 and 2.85 s |
| Scaled by the share of those heard from that are still dark | Kept from the start, so that one straggler behind a patch that has worked calls nothing. It was not measured by itself. |
| At once from a third of the city | Twelve deaths in a town of 120 called a rescue just as their patch lit everybody. It is now half. |

Once more I deleted the rule that suspects the path of relays whose darkness nothing explains, and once more the test with deaf controllers brought it back. It now needs twenty such relays, and not one.

## Downpours

A jammer in a street city spoilt 45 links, which is 7% of them, at 32 listeners. With their neighbours those were 52 of 561 relays. So a downpour must now also take in a third of the city, counted in that way.
Links that read as down count too once somebody is dark, since one that loses 95% is never measured. That took `downpour` 7301004 with `--radios` from 2.80 to 1.50 s.

## What else the traces showed

| Seen | Change |
|---|---|
| On real links some idle, unusable link has always just gone down, so every failure counted as several. | Only usable links count, once they have outlasted a burst. |
| Roofs behind a restarted mast were overdue at once, and their urgent patch took other masts' upper layers. | Darkness counts from a relay's return, and a patch turns urgent only once it has had its chance. |
| A relay that one patch lit before the next was planned was left out of that, and went dark again. | A patch only grows until it is lifted. |
| `blip` 7300012 lost 95 relays just after a reboot had used up half of the 3 s. | Darkness after further failures then calls the rescue at once. |
| A relay that was overdue under a leader would call the rescue as soon as that leader died. | It waits 0.6 s for the election, unless that would make it too late. |

A leader whose repair has not come back from the planner in 0.6 s counts as no leader, since nothing else would now cover a planner that spins.

| Break, s | Before | Now |
|---|---|---|
| `blip` 7300012 | 3.09 | 2.63 |
| `loss` 7301007, `--radios` | 4.18 | 1.80 |
| `downpour` 9206 | 3.09 | 2.33 |
| `mass` 7301004, `--radios` | 1.17, and 4.65 when it was found | 2.78 |

## Not changed

- **Crowded frames** now patch a few overdue relays and call no rescue for them. On 28 crowded disasters of 300 relays from seed 8300000 that changed no break. Two of them break promise 4 either way, and `plan` warns of both.
- **Loss everywhere.** I tried the rule of a tenth there too. In swarm 5100014 a relay whose only link was wrongly believed unusable then stayed dark for 9 s, so any overdue relay still calls.
- **The backlog after a rescue.** I expected to have to drop it. In five of six rough cities of 250, a forced rescue of 0.8 s cost viewers next to nothing, because the upper layers were caught up within the delay. In the sixth the masts took that for a squall, and shed.
- **A thin line to the gateway** darkens the whole city for a second with no failure to explain it. Calling the rescue as soon as such relays were overdue gave viewers a fifth change of layers in a minute (`test_f684_...`). Letting any early patch go first cured that, and starved the town with deaf controllers for 3.55 s. A queue on every line now counts as a cause.
- **The price of a sender's slots for loss.** A patch takes them almost free, which I blamed for the base-only time of cities of masts. Pricing them by the relays that depend on the sender left nights 3, 6, 9 and 12 at 2.08%, against 2.09%, and was not kept.

The manual's figures at 36b83a23, for comparison: nights 1 to 12 had 4.61 ± 0.97 Mbps and 3.6 ± 2.8% of base-only time, and nights 101 to 110 had 4.62 ± 1.12 and 1.7 ± 2.3%. None broke a promise.
lantern-bay-real's simulated festival had 2.66 ± 0.19 Mbps over five seeds.

## The rules in 0.5.0

After several failures, the leader lays a *patch* over the repair. The relays that lost their path, and their lit neighbours, all send the base layer, which so arrives by whichever links work.
A relay that says it is dark, when no known failure explains that, is patched too. Senders with many dark listeners choose first, and get extra slots for repairs. The patch takes free slots first, and then those of upper layers nearby. Only those that depend on those slots lose a layer. It is lifted after about a second, once nobody in it is dark.
If a relay stays dark, the patch may take any upper layer near it. After 3 s of that the relay is taken to be faulty, and is not heeded until it has had video.

### The rescue

The rescue is the last resort: it puts the whole city on the base layer. While a leader can plan, trouble in under a tenth of the city never calls it.

| Trouble | The rescue is called |
|---|---|
| A tenth of the city is dark after one failure | At the last moment at which it can help, 2.2 s less a lease, if the repair has not worked |
| The same, in a district too deep for a table to cross in time | At once |
| The same after several failures, or with no known cause | Sooner by the time that a patch's table would need to cross the district |
| Half of the city is dark after many failures, or has been for a second with no known cause | At once |
| Links turn unusable all over the city, in a downpour | At once, or when a relay is dark |
| Most of the city has rebooted | When it stops lighting up, is too deep to be waited for, or more fails |
| No leader can plan, or no usable link is left | When any relay has been dark for a second |

Words from a dark district are slow. So the leader takes the share of those heard from that are still dark to hold for the whole district.

While no leader is heard, each controller and the active head-end watch for these cases themselves. From 250 relays, the head-end does so in a process of its own, `lc watch`,
so that the size of the city cannot hold up the video. That process is replaced if it dies, or answers nothing for about 3 s.

Meanwhile the leader gathers reports. It then commits one repair for all of them, which ends the rescue. That takes at most 3 s, unless there is no majority or heavy loss goes on. It takes up to 12 s while word of a downpour still pours in.
Loss that is in the mesh file, or that an ordinary plan has already coped with, does not prolong it. While heavy loss holds it, failures are still repaired, in plans that wait beneath it.
A faulty relay cannot keep calling the rescue, because it must first have had video again.

### Crowded frames

A crowded frame has room only for small patches, and its rescue may miss a district. That district waits for a repair, whose table must then cross it hop by hop.
A newer epoch would overtake the table, so for 2.5 s the leader repairs only for an order or for relays that are still left out. Keyframes are frequent meanwhile.

### Recovery

The slowest recovery is from a reboot of everything. The head-end needs 0.5 s and one lease, while a machine needs up to 0.9 s to start 120 relays.
After the slower of those come 2.9 frames for each hop, and 0.35 s for a keyframe.
With the standard radio, 3 s therefore allow about 60 hops.

Every cure waits out a lease. If a fresh plan's would be over 1.2 s, the leader gives each sender idle slots, up to four in all, which pass stamps on sooner.
