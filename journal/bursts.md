# Bursts, and beliefs that hold still

## The problem

With 3% loss in bursts of 100 ms, old-town committed 170 epochs a minute and served 3.1 Mbps. Over a second such a link reads 0 or 10%, and every burst
also looked like a cut. Pooled slots alone gave 3.84 Mbps in 175 epochs.

## Report the length, not the rate

What a bursty link needs is room to catch up within a picture's second, and that depends on how long a burst is, not on how often one comes. The length is
also the one thing that a single burst measures well. So the radio notes the longest run that it missed, the relay takes runs too long for chance out of
the random loss, and reports 0.1 s as 8%. This replaced the scatter estimate, which widened the doubt but still followed the noise.

| old-town's bursts, seeds 1 to 3, simulated | Epochs | Worst-served Mbps |
|---|---|---|
| By length; a relay that has seen a burst waits longer before calling any link down; falls wait for a calm neighbourhood | 71, 57, 22 (the last with 0.1 s as 10%) | 4.14, 4.25, 3.99 |
| And links share the gateways' weather unless their own sample rules it out | 29, 41, 40 | 3.95, 4.39, 4.29 |
| And a lone long burst is not believed; in bad weather a link must be clear for 10 s (a7ee978) | 18, 11, 12 | 4.37, 4.43, 4.40 |

I had expected the senders' links to be the noise. It was the links between listeners, measured on 50 packets: the planner kept finding the luckiest, moved a sender there,
and learnt better. Believing the weather cured that, and also made the old presumption of 20% needless.

Two bursts that meet look like one of twice the length. Believing a length once the relay had seen it twice in a row still fooled some relay about twice a minute (25, 26 and 18 epochs), so it takes three.
Averaging instead made a 200 ms link creep through 8, 12, 15 and 17%, with a plan at each step.

With the search running, that scenario takes 14 to 24 plans. Lantern-bay's far corner, with bursts of 200 ms, still takes 75, where the aim was 15. I did not trace that last run. In an earlier one, rates
kept crossing the 12% at which the planner goes round a link, and each repair was followed by improvements.

In old-town, most of the epochs that remain come in the first two seconds, when each relay takes its first burst for a cut. Only slower failure detection on a dry night would remove those.

## Fetching a burst

The base goes first in every slot, so a multi-layer sender catches up on it in a few frames. On the leaf that loses 15% in bursts of 300 ms:

| Longest gap fetched | Falls of the base in 58 s | Dark, s |
|---|---|---|
| 0.25 s | 17 | not measured |
| 0.45 s | 7 | 10.6 |
| 0.75 s for the base (kept) | 2 | 3.4 |

That broke something else. After a trunk cut, relays fetched the upper layers' gap too, and it held up the repair's keyframe: the floor came back in 1.39 s, not 0.81. A relay
far down the tree cannot tell a burst from a cut by its own links, but it can see that a new epoch ended the silence, and then it skips (3885111).

## Room below the burst

With 20% in bursts of 100 ms on one link near a gateway, only that link's sender was given slots. The fetched burst then came down a row of full pools, and
7 of 8 seeds broke the limit of four changes a minute. Senders below a lossy link now allow for half of its loss (f7795cd), and none of the 8 does. I also suspected
that a held-up layer was being excused as a stopped one, but mending that changed none of the runs.

## Two smaller findings

A dark relay gave up all its holes once it had more than four, so at 20% it kept throwing away the start of the keyframe that it needed. It now keeps scattered ones.

Reports round a rate to 22.4% or 27.5%, with the border at 24.8%, and the controller needs more than 22.5% to call a link unusable. So half of NYC Mesh's 25% links
stayed usable for ever, and their hubs held slots for them. A relay that is sure now rounds up: 0.90 Mbps became 1.20.

That 22.5% had no slack, since a link of exactly 20% is reported as 22.4%. The outside checker found a leaf dark for 12 s behind one that the controller
put at 23% (seed 2082365): as unusable, it called no rescue, and its sender lost the spare slot. The border is now 24.5%, nearly midway between the two steps,
and the run's longest outage is 1.2 s. This moves a constant. If both ends take 20% for more, the same can happen, and we have not made it impossible.
