# F9: bursts free the layer changes that they cause

**Found by** a tester (a model), who saw up to 45 unasked changes a minute under standing loss. Random loss was mended earlier.

**Causes.** Most breaches under heavy bursts were breaks of the base, which [Y4](bug-Y4-heavy-bursts.md) has made rare. The rest came with nobody dark, even at 3%: at a hub of 40 leaves, in two of six runs at 3% and in all three at 10%.

| The relay believed | Though | Now, for 20 s after a burst on its own links |
|---|---|---|
| Loss is over after 3 s without any, and begins anew with the next | That is an ordinary lull | Only steady bursts are believed to begin or end. Others stand for a minute |
| Loss began at most 0.5 s before its first sign | Rare bursts come seconds later | The allowance is four of their usual gaps |
| The leader's word, or a silence, means a failure | Bursts give both | Neither counts |
| All four changes may be spent on upper layers | A break of the base takes two more | After a close call of the base it keeps two back |

Eleven runs of the hub and four of a row of 8 hops then kept the limit. It is likely and not certain: two breaks of the base in a minute still pass it, and so can bursts that are only further up ([F25](bug-F25-held-with-no-loss.md)).

**Cost.** An access point that has spent its changes under rare bursts stays on fewer layers until they age, even if the bursts end. The hub's worst-served rate at 10% fell from about 0.85 to 0.5 Mbps.
Old-town at 3% in bursts keeps 4.4 in three runs of five. In the other two, one leaf spent its changes before the first new plan, and had 0.7 Mbps for the minute.
Its leaf behind bursts of 300 ms had 1.6 Mbps and 4 changes, where one seed gave 4.2 and 16.

## Wrong turns

- Freeing the onset at once, and taking that back when the lulls proved long, was too late: the rises had been made.
- Holes counted as signs of steady bursts. A busy hub mends one burst for two seconds.

## A partial cure for that leaf

A relay heeds the leader's first word in a minute, if that is dated no later than 1.2 s after its own first burst. It also takes two close calls, not one, to keep changes back. This had to wait for [F26](bug-F26-stripped-after-heavy-loss.md).

Old-town was simulated for 20 s at 3% in bursts, in 23 seeds, of which 18 were new. The worst-served rate was under 3.9 Mbps in seven. Six of the good seeds were run again, and did not change.

| Seed | 1 | 4 | 5 | 817 | 818 | 821 | 826 |
|---|---|---|---|---|---|---|---|
| Before, Mbps | 2.7 | 1.4 | 2.6 | 1.4 | 2.6 | 3.1 | 2.6 |
| After | 4.4 | 2.6 | 4.1 | 3.8 | 4.4 | 3.1 | 4.3 |

Eight new runs of the hub, for 40 s at 3 and 10%, kept the limit. Seeds 4 and 821 were not traced.

**Left open in 0.3.0.** Bursts that begin within a minute of other trouble are not freed, which is the expected failure in tests/video/test_restraint.py. [Y4's journal](bug-Y4-heavy-bursts.md) has what more was tried for those who see over four changes.

## Why the tester's script showed it with no loss

It took the number of frames in a picture's superframe for the number of layers. A viewer is now sent only the frames that the top one needs, which varies from picture to picture. The layer is in the last frame's header.
Read from there, a viewer with real processes saw 0 changes with no loss and 1 with it, while the number of frames changed 100 and 450 times.

**Tests.** `test_f9_...` in tests/video/test_restraint.py and tests/simulation/test_heavy_loss.py, which failed without the fix.

## With a playout delay

No relay counts its changes or holds a layer back for them any longer, so nobody is left on the base layer for a minute. Under bursts the four changes a minute are a target, and no longer a rule.
