# Pricing an audience

**Problem.** On rough nights 6 and 12, cities of masts on real links, the worst-served hundredth lost 0.8 Mbps to shedding, nearly all of it at the masts themselves.
[The price of loss](planning-for-loss.md) looked only at a sender's worst child, since one XOR mends a different loss at each. With 60 children that each lose 12%, seven lack every packet, and few packets can share an XOR.

**Measurement.** One gateway and its listeners on the emulated air, with a ladder of 15 slots and a kept plan. The figure is the fewest slots with which every listener had all layers for 8 s, in one run each.

| Listeners | All lose 6% | 12% | 20% | From 1 to 20% |
|---|---|---|---|---|
| 1 and 3 | 15 | 15 | 15 | 15 |
| 8 | 15 | 15 | 16 | 15 |
| 25 | 15 | 18 | 21 | 18 |
| 80 | 18 | 22 | 27 | 23 |
| The old price | 15 | 16 | 19 | 19 |

All of them lie near 15 × (0.8 + 0.65 √Σq²). The price takes 0.8 for that 0.65, since loss drifts.

**Design.** The search picks a *limit* for each sender, which opens all its links up to that loss. So the audience of a link is the link and its sender's better ones, and is known before any tree is.
`price.as_shared` turns that into the loss of a lone child that would cost as much, and the network carries that figure. Nothing else in the planner changed.
A listener with more than three usable links counts for less, since it is one sender's child and not everybody's. That leaves cities of omnis as they were.

**What it gains by itself.** One run each, at 3d0bffe1:

| Night | Lost to shedding, Mbps | Base-only share, % | Worst-served, Mbps |
|---|---|---|---|
| 6 | 0.82 to under 0.02 | 3.6 to 1.9 | 2.19 to 1.98 |
| 12 | 0.79 to under 0.02 | 9.3 to 4.5 | 1.18 to 1.08 |

The headline did not rise. Night 12's first plan is 1.6 Mbps, where the 2.0 before it was never delivered. The worst-served there became a roof whose link was believed weak for 25 s after a jammer had stopped, and that night
broke promise 4 in a rescue (F1036). Hindsight uses the same price, so on masts it falls too, and shares of it cannot be compared across this change.

## What lost

**A lower price for few children.** The table says that they are overpriced, on steady loss. Worst-served Mbps, one run for each figure:

| Power of (1 − q) | lantern-bay, real links | Fair links | metropolis-2k |
|---|---|---|---|
| 2 (kept) | 2.71 | 4.69 | 2.66 |
| 1.7 | 2.96, 2.89 | 4.51, 4.38, 4.38 | 2.31 |
| 1.4 | 2.68 | 3.98 | |

At 1.7 the first plan on real links has a slot more. Elsewhere the ladder stays as it was, and squalls and bursts make more senders shed. The slack pays for those.

**Spare slots for weak links.** Upper layers cross a weak link only in free slots, and I guessed that slots handed out for squalls were in the way. Letting it take those gave 5 more relays a second layer in seven repairs, of 172 behind weak links, at up to twice the rows.
Round a mast the frame is simply full.

## The rules in 0.5.0

A sender holds slots for repairs as well as for video. For *n* slots of video it holds *n* × 0.8 ÷ (1 − *q*)², rounded up and at least *n*,
where *q* is the loss to its worst child. One with many lossy listeners, such as a mast, holds more: *n* × 0.8 × (1 + √Σ*q*²), summed over them. Slots that are still idle go to the senders that could least bear more loss.
