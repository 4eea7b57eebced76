# Sizing slots by loss

**Problem.** Release 0.1.0 sized slots for one assumed loss, 2%, and for resending. It gave hubs extra base slots by one rule and lent them upper slots by
another. Neither knew any link's real loss.

**One rule.** With coded repair a sender pays for its worst child. `slots_needed` gives the slots for a layer from that loss and the number of children,
and a sender that lacks them finds them exactly as a new sender does: by thinning. The rules for hubs and the loans went (52e20e3).

**Whose loss counts.** A relay takes packets from any neighbour, so it misses only those that all its senders lose, not counting senders that get them
through it. At 8% a child of two senders misses 0.6%, which needs no slot. So standbys also pay their way in rain, and dropping one raises another
sender's need. That is why every step of `improve` is fitted to the losses before it is judged.

**Rounding is the cost.** Each layer rounds up by itself, so under loss a layer of one slot takes two. Thinning to `1, 2, 2, 3, 1` keeps everybody's layers, which is
right for a repair, but `1, 2, 2, 4` is fairer and smaller. My first `improve` could not get from one to the other: after widening layer 4, the fit to
the losses thinned it again before it would take layer 5. Fitting at no cost to the layer being gained mended that.

| Lowest rate that the plan gives, Mbps | After the repair | Settled, at first | Settled, with that fit |
|---|---|---|---|
| harbor-district, 8% everywhere | 3.2 | 3.2 | 3.6 |
| mixed-links, 1 to 70% | 2.4 | 2.8 | 3.6 |

**Settling.** Slots are given for 1.25 times the loss and sought again only when the loss itself outgrows them. By reasoning, not measurement: that alone leaves the
senders that happened to have just enough on the edge, so whenever one sender is short, all are sized with the allowance. A ladder is widened only with it too.
Otherwise a sender whose own spare slot covered its loss would widen and thin the ladder at every change of the estimate.

**Links past 20%** are left out of the graph, except for the fewest and best that join the rest (a spanning forest). The relays beyond them count in no
sender's need and in no rate. They get the base layer from free slots only. Once they have it, it is not taken away for a slot of the ladder: that costs
others at most one slot for each such sender, and the alternative is a dark access point.

**Slots alone were not enough.** The controller reports a link as 20% until it is sure of worse, and the trunk stayed on links that really lost 25%, with ever more slots.
So a link that is much worse than most is now left out of the graph wherever better links join its ends. faults/mixed-links, one simulated run each:

| Links left out | Worst-served Mbps | Longest outage, s |
|---|---|---|
| None up to 20% | 1.76 | 3.75 |
| Above 12% (kept) | 1.91 | 3.18 |
| Above 7%, as the search does | 1.51 | 3.01 |

The limit is never under twice the median, since in even rain there is nothing to go round.

## Loss that sets in everywhere at once

A sweep of 67 disasters that begin with 10 to 50% loss on every link broke promise 4 six times, for up to 8.3 s (93356cd); 0.1.0 had broken none of 192.
One base slot cannot make up for 17% loss, so every sender needed a second, but the reports had to come through the same loss. Each plan sized only the
links that had spoken, and routed onto those that had not. One tree grew to 111 hops, and eleven large epochs followed each other.

So when most of the gateways' links turn lossy together, every link is presumed to lose 20% for 10 s. That is 0.1.0's gateway trigger again, but it feeds the
ordinary sizing and calls no special plan. It went in together with two other fixes, so I cannot say what each is worth; docs/benchmarks.md has the sweep after all three.

## A thin ladder has nothing to lend

A sender was to mend the base beyond an unusable link from its other layers' idle slots. In NYC Mesh's weak tenth the gateway had five slots, and that repair took 0.7 of them, which was all that were idle. Its upper layers
ran up to 75 frames late. A sender now holds a slot for it unless its upper layers leave a whole one idle. Together with [codes for leaves](echoes.md), that took the worst-served rate from 0.63 to 1.38 Mbps.
