# One rule for the rescue

**The problem.** Five triggers call the rescue, each added for some seed. A review proposed one rule in their place: a branch that is not known to have fresh base pictures is dark, and no repair leans on it. Each relay would pass up the newest base picture that everybody beneath it holds.

It lost, and the five stay. `paths/one-rule-for-the-rescue.patch` has the part that was built.

## The marks

I measured what they would say before building them. In a simulated town of 300 on real links, with one gateway and nothing failing, I took the oldest whole base picture of any reachable relay ten times a second for 8 s.

Its age was 0.46 s at the median and 0.87 s at most, and over 0.4 s in 56% of the samples. Listeners on lossy links wait a turn or two for their repairs. A mark would be older still by its way up.
So a branch could be called dark only after well over a second, while a dead sender's neighbours report it in 0.2 to 0.7 s. A mark also does not say who is behind, and a dead leaf would hold its whole branch's back until its parent had reported it in the usual way.

The marks were not built. Nor did the breaches need them: the leader knew whom to patch in time, and [the patch waited for the planner](a-patch-overtakes-a-repair.md).

## The rule, on what the leader already knows

Whoever is dark, blank, silent since a return, or below a failure is not known to have video. The rescue is called when a patch could no longer cross all of those in time. With no leader, it is called after a second. That deletes five methods, and about 80 lines.

| Longest outage or starvation, s, on seeds 9900001 to 9900004 | Five triggers | One rule |
|---|---|---|
| `mass` | 0.94, 0.04, 1.53, 1.77 | The same |
| `reboot` | 1.53, 1.45, 2.14, 2.12 | The same |
| `blip` | 1.80, 1.82, 2.08, 2.43, with two rescues | 1.63, 1.80, 1.67, 2.10, with four |
| `loss` | 0.21, 1.16, 0.18, 0.19, with four rescues | 0.33, 1.19, 1.37, 0.77, with one |
| `downpour` | 1.32, 1.27, 1.44, 1.48 | **3.47**, 1.71, 2.42, **3.85** |

| `compare` on rough nights 9401 to 9412, of 300 relays | Five triggers | One rule |
|---|---|---|
| Nights that keep every promise | 12 | 12 |
| Worst-served Mbps | 5.16 | -0.022 ± 0.035 |
| Base-only share, % | 0.93 | +0.07 ± 0.09 |
| Longest starvation, s | 1.07 | +0.004 ± 0.006 |
| Nights with a rescue | 0 | 4 |

It breaks promise 4 in two downpours of four, where word of darkness comes too late for any rule that waits for it. On rough nights it calls rescues that shorten nothing.

**What is worth another try.** Outside downpours it was as safe as the five in these 28 runs. The one rule, with the downpour's trigger and the floor of a tenth of the city, might do for all. That was not run.

**A lead.** In villages of 4 to 12 relays, three links that are cut together count as a downpour, so one dark relay calls the rescue (swarm seeds 52132, 52174 and 52198, with 20 relays at most and two head-ends). That costs layers and breaks no promise.
