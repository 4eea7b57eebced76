# What the worst nights lack

Of 100 rough nights at 24be7714, three had under 0.8 of hindsight, one had 7% of base-only time, and one a raise that waited 40 s. Two of Lantern Bay's figures had also fallen since ad918de5.
I traced those, and about twenty other nights, with a diary of the leader's jobs beside what the worst-served access points got. All runs are simulated.

## The two regressions were probably luck

Each had been seen with seed 1 alone.

| Worst-served Mbps | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Mean |
|---|---|---|---|---|---|
| The storm at ad918de5 | 4.68 | 4.81 | 4.59 | 4.49, with a rescue | 4.64 |
| The storm at 24be7714 | 4.55, with a rescue | 4.71 | 4.70 | 4.49, with a rescue | 4.61 |
| lantern-bay-real at ad918de5 | 2.78 | 2.69 | | | 2.74 |
| lantern-bay-real at 24be7714 | 2.65 | 2.72 | | | 2.68 |

Over seeds 1 to 10, the storm has 4.63 Mbps and one rescue at ad918de5, and 4.68 and two rescues at bac62439. For real links two seeds are too few to rule out a small fall, but bac62439 has 2.89 over three.

The two rescues that I read were called because over 300 relays had lost their path in the 44 deaths at 42 s. In a run without one it was under 30. That turns on which trunks the plan has by then, and the rule for a downpour had no part in it.

## What was mended

- [F1660](bugs/bug-F1660-a-returning-district-was-owed-only-the-base.md): a large district that returned was owed only the base. Alone, the fix took night 6015's base-only share from 3.5 to 2.6%. Over eight nights of masts it changed that share by −0.07 ± 0.15 points, and the rate by 0.00 ± 0.04.
- [F1662](bugs/bug-F1662-a-repair-voided-a-raise.md): a repair voided a raise. In night 6008 the fix moved the raises' p99 from 4.6 to 4.5 s, which shows nothing.
- [F1661](bugs/bug-F1661-an-apply-wiped-the-arrears.md): `WeakDistrict` is now part of `Arrears`. Night 6015 had the same figures with and without that.
- [First plans on lossy links](tuning-the-search.md#first-plans-on-lossy-links) find one more slot in about a sixth of meshes.

All four together, on eighteen new nights (seeds 6101 to 6118), none of which broke a promise. The errors are standard errors of the paired differences.

| | 24be7714 | With them | Change |
|---|---|---|---|
| Worst-served Mbps | 4.86 | 4.89 | +0.03 ± 0.01 |
| Base-only share, % | 0.56 | 0.54 | −0.02 ± 0.04 |
| A raise's wait at p99, s | 4.79 | 5.07 | +0.28 ± 0.24 |
| Longest outage, s | 1.46 | 1.48 | +0.02 ± 0.02 |
| Plans a minute | 56.33 | 55.61 | −0.72 ± 0.73 |

## What no plan can mend

**Night 6054's share of hindsight.** Hindsight is the mean of the lowest rate among those who are reachable at each moment. For about a third of that night, a trunk leaves only a small part of the city reachable, and that part has room for much more.
The worst-served roof is not in that part. For the whole city no plan that I saw had more than 2.4 Mbps, against hindsight's 3.2, so that roof could not have had over 0.75. It had 0.49.

**Its base-only time.** A gateway died for 8 s, and 420 relays kept only the base layer, over a link too bad for more. They played it at the full delay. The repair that gave their layers back came 0.4 s after the gateway, but viewers saw those layers a delay later.
Three seconds of 84% of the city is 4% of a night. A relay that had gone dark would have been back sooner, since it restarts at a short lag. To do better, a relay would have to skip pictures, or fetch 2.5 s of upper layers with the sixth of its slots that are spare.

**The slowest raises.** In nights 6012, 6024 and 6054, three quarters or more of all raises are refused, since the city has room for three layers. When a district drops out, the rest get a fourth, and a raise from half a minute before then counts as granted.
Refusing it for ever would mend that figure and help nobody.

## What is left

- **Late layers after a break** cost the worst-served 5 to 7 s of the top layer in Lantern Bay, and all upper layers for 6 s in night 6014. There a relay that had been dark for 2 s started at a lag of 0.24 s, while its district's upper layers came a second late ([F101](bugs/bug-F101-restarted-relays-play-too-soon.md)).
- **Old base packets.** After night 6030's brownout, a mast spent 40 to 70% of its slots for 1.5 s on repeats of base packets over 1.2 s old. Its other roofs lost upper layers for 4 s.
- **A dormant mast's slots** go to standbys even at the top rate, so its return needs a plan. Keeping them would cost the base layer's reserve, and was not tried.
- **The floor for every access point.** I replayed improvements of ten nights, and gave the floor, in free slots, to all who did not yet ask for it. In the four most crowded nights that reached about one in eight of those who lacked it. It was not built.
