# Several feeders for each relay

On real links the tree's plan is the limit. Each relay is paid for by one parent, over a link that loses at most 20%, so lantern-bay gets about 2.7 Mbps.
A model said that counting on all that a relay hears would give a fifth more, but it had no controller, leases or report sizes.

`paths/several-feeders.patch`, for 3d0bffe1, builds that design into `simulate`. **It wins by a third in lantern-bay on real links. It loses on fair and clean links and on masts**, where it also broke promise 4 once.
So it cannot be the one transport as it stands. The tree in every figure here is 3d0bffe1's, and later gains of the tree must be set against it before any verdict.

## The figures

Each is the worst-served Mbps of one `compare` run with real bytes, in a festival of 60 s. The weathers were drawn with real links' losses and were not used for tuning. Even numbers are one-way.

| lantern-bay | 201 | 202 | 203 | 204 | 205 | 206 | 207 | 208 | 209 | 210 | 211 | 212 | Mean |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Tree | 2.78 | 2.64 | 2.77 | 3.00 | 2.76 | 2.60 | 2.28 | 2.82 | 2.66 | 2.73 | 2.15 | 2.75 | **2.66** |
| Coded | 3.44 | 3.66 | 3.64 | 3.61 | 3.73 | 3.60 | 3.65 | 3.61 | 3.60 | 3.65 | 3.74 | 3.22 | **3.59** |

That is 35% more, and from 17% to 73% in single nights. The bar was 15%, and the aim 3.5 Mbps. Both designs kept every promise in all 12.

| Over those nights | Tree | Coded |
|---|---|---|
| Viewers' mean, Mbps | 1.24 | 1.35 |
| Worst 5 s, mean Mbps | 0.89 | 1.11 |
| Longest outage, mean s | 1.01 | 1.43 |
| Longest starvation, most s | 1.75 | 1.28 |
| Most layer changes in a minute, mean | 8 | 14 |
| Plans a minute | 34 | 27 |
| Rescues, most | 1 | 0 |

Other nights, one run each:

| Night | Tree | Coded | Change |
|---|---|---|---|
| lantern-bay-real's festival, seed 1 | 2.57 | 3.63 | +41% |
| lantern-bay-real's festival, seed 2 | 2.41 | 3.66 | +52% |
| lantern-bay, fair links | 4.38 | 3.95 | -10% |
| lantern-bay, clean links | 5.16 | 4.36, steadiness **broken** | -15% |
| Rough night 1, streets | 5.35 | 5.04 | -6% |
| Rough night 4, streets | 5.43 | 5.34 | -2% |
| Rough night 2, omnis | 5.15 | 5.57 | +8% |
| Rough night 5, omnis | 5.78 | 5.75 | -1% |
| Rough night 3, masts | 3.84 | 2.71 | -30% |
| Rough night 6, masts | 2.19 | 0.93, promise 4 **broken** | -57% |
| metropolis-2k, weather 201 | Not run | 3.72 | |

On clean links the four promises held, but the rule of four layer changes a minute did not: one access point saw 6 while nothing failed.
So of the four conditions for a win, it meets only the first. It gains over 15% on real links, but other nights lose over 3%, more promises break, and real time is not shown.
A choice of the tree wherever links are fair or sparse would meet the next two on these nights. It is not built.

Part of the gain is a step. An access point that asks for four layers counts as fully served only when the ladder has 9 slots. The tree stays under that on real links, and the coded plan is over it.
The fifth layer, in its one slot, often does not arrive. So many runs end near 3.6, with 4.0 as their ceiling.

### CPU

These are from metropolis-2k on real links, on a machine that was overloaded. The tree's run was of the first 10 s, and the coded one of 60 s.

| For each second of air | Tree | Coded |
|---|---|---|
| The air and the radios, cores | 1.9 | 5.5 |
| The relays, cores | 1.4 | 2.0 |
| A frame in a district of 250, mean ms | 2.2 to 2.5 | 6.5 to 7.3 |
| The same at the 99th percentile | 3.7 to 4.2 | 10.3 to 11.6 |

A district has 10 ms for a frame, on one core. So **real time for 2,000 relays is not shown**: the mean fits, the slowest frames do not, and no real cluster was run.
The audit of a lantern-bay night takes about 55 s, of which 24 go to elimination.

## The design

**The base layer stays on a tree**, with today's XORs, so darkness, keyframes and the rescue work as before. About 250 of lantern-bay's 440 senders are *carriers*, which pass it on unasked over usable links.
There are no standbys or rings. A radio that has had no base packet for 12 frames says so in its reports, and every sender that hears that passes the base layer on for 0.6 s. That reserve takes no slots until a pocket needs it.

**The other layers are codes** over GF(16), in generations of 32 packets of one layer. A sender mixes whatever it has so far, and may hold as little as one slot.
Their payloads are 482 bytes and not 500, which pays for 16 of coefficients and 2 of length. The head-end sends as many more packets.

**Reports** are notes in the 16 bytes beside the video, or in a turn. A sender says its ranks every 2 frames, in 12 bits a layer and 5 a generation, and a listener in each turn.
In its turn a radio also gives each feeder its measured loss and its share. A feeder sends its share unasked, mends its share of what is still lacking, and then sends spare packets.
Older generations go first, but the top layer counts as 1.2 s younger. A generation that is 2.05 s old is given up until a keyframe, whose date the base layer shows.

**The arithmetic** needs no multiplication. A sum of multiples is four rounds of XORs with a doubling between them, in LLVM's plain vectors through numba. There is one path for all processors, and no GFNI.
It has only been run with AVX-512. Coefficients are eliminated as packets come, and a payload is summed once, when it can be decoded. A radio takes a packet only if its bytes equal the head-end's.

**The planner** anneals each relay's amount against crowds that all interfere, chooses the carriers by the crowds' prices, and then anneals real slots. It allows for drift and for a tripling of every loss.
A first plan takes 22 s for 900 relays. Everybody is planned the same rate, whatever they ask. A repair mends the carriers, redraws the order of feeders, and moves slots near whoever is short. It goes 70% of the way from each link's standing loss to its latest measurement.

**A plan file** has the contract's `coded`, `layers`, `pool`, `feeders` and `parent`, and adds `base_parent` and `carries_base`. `sent` gains each packet's coefficients, as `code_low` and `code_high`.

## What each part gains

The runs in this section are from tuning, with the code as it was then. Runs differ by chance by about 0.1 Mbps.

| Part | Without | With | Where |
|---|---|---|---|
| Partial senders and codes, with repairs, as first written | 2.77, 2.62, 2.71, 2.57 | 3.39, 3.20, 1.98, 3.51 | lantern-bay, weathers 101 to 104 |
| The top layer counts as 0.9 s younger | 3.20, 1.98 | 3.62, 3.63 | lantern-bay, 102 and 103. The top layer then often stayed off, by the second failure below. |
| The same by 0.9 s, against 0.2 s | 3.67; layer 4 missing 10% of the time | 3.92; 1.4% | harbor-district, mean of three |
| Plans follow measured loss | 3.81; layer 5 missing 34% | 3.93; 9% | The same |
| Reports every 2 frames, against 3 | 3.81 | 3.91 | The same. An earlier four gave 3.90 and 3.89. |
| Spare packets wait behind the top layer, which is 1.2 s younger | 3.61; layer 4 is 1.5 s late | 3.63; 0.9 s | lantern-bay 102 |
| The base layer on demand | 3.81; longest starvation 1.08 s | 3.81; 1.41 s | harbor-district. No gain was shown, and it was not tried without on rough nights. |
| A relay that returns starts up to 0.45 s later | 3.81 | 3.81 | harbor-district, where that relay was not the worst. It costs 0.4 s of longest outage. |
| An epoch only if the shortfall falls by 30% | 72 plans a minute | 15 | harbor-district 101, at the same rate |

The 3.81 that three rows start from is one set of runs, and probably an unlucky one, since most changes to it gained. Partial senders and codes were not tried apart, because the model found that neither gains alone.

## Why the model's repairs fell short

Its planner was run again on lantern-bay, and 20 of the 40 busiest relays' deaths left somebody under half the rate. In all 20 the worst relay was a sender whose earlier feeders brought it nearly nothing.
It still heard 6 to 26 packets a frame, where 9 would do, but from senders that came later in the order. So the flow has to turn round there, or a chain of new senders has to be laid.
No single move of a slot or a level gains anything towards that. The search also kept its best plan by the lowest rate, which stayed at 0, so it returned the plan unchanged.

`reorder` floods the city in the old order, and where the flood sticks it wishes slots on the cheapest neighbour and goes on. These are the prototype's own repairs of 40 such deaths, each in about 0.09 s:

| Repair | Back to 90% | To 75% | Under half | Rows changed, median |
|---|---|---|---|---|
| Without `reorder` | 24 | 26 | 14 | 107 |
| With it | 35 | 40 | 0 | 141 |
| With it, and 1 or 3 as the price of changing a row (2 is used) | 34 or 18 | 40 | 0 | 85 or 45 |

## What failed

- **Nearly equal priorities**, which suited the model. With a ladder one slot too full, all layers ran late together and the whole city lost layer 4: 1.98 Mbps.
- **Resuming a lost layer from packets under 0.6 s old.** A top layer that was always later than that never came back. A report now gives the date from which the layer is wanted.
- **A margin for trunks** of up to 12% (`trunk`), and **smaller shares for busy feeders** (`busy`). Lantern-bay 102 gave 3.63 without, 3.64 with the second and 3.62 with both.
  There a chain of single feeders near the gateway brings about 8.2 packets a frame, where ten slots need 7.9 and the transport's waste. A ladder of 11 needs wider trunks or less waste.
- **Masts.** With one link a roof there is nothing to gain. One rate for everybody loses to a tree that serves what is asked, and relays that return play too soon for layers that come a second late.
- **Promise 4 on rough night 6.** A mast that was resumed after 7 s had video again, and six slots in every plan, but sent only in its turns for the last 4.85 s. The 74 relays behind it stayed dark.
  It seems never to have got its row. The cause was not traced. Coded tables change more rows, and that may be it.

## What the audit checks

It eliminates every recorded coefficient for every hearer, with arithmetic of its own. So `served`, the rates, outages and starvation are checked against what each relay could decode.
Each coded packet must lie in the span of what its sender had heard two slots before. Both of a plan's trees must keep promise 3, feeders must form no circle, and promises 1 and 2 are checked as before.

It does not check these:

- Payloads, which are not in the record. The radios compare those: 105,612,954 packets were decoded in metropolis-2k, and none was wrong.
- That `parent` is the feeder that brings the most, or promise 3 between running rows for any tree but the base layer's.
- That reports fit their packets, beyond the size that the air charged. No codec writes a coded packet, and the air passes a generation's number and date whole, where the header has 11 bits for each.
- The two-slot rule across the edge of one of its windows.

Blame, the room for guarantees and weak links, and the excuses for layer changes still reason from a tree. The outside checker knows nothing of codes.

## Before it could land

1. Choose between tree and codes for each city, or each plan. The switch is now read on import, and sets the payload's size for the whole run.
2. Trace rough night 6. No swarm, storm or long simulation test has been run with codes.
3. Steady the top layer, which comes and goes. Bring the longest outage back to 1 s, by fetching from the last keyframe on a return.
4. Make the air's frame cheaper, and run 2,000 relays in real time.
5. Carry the coder through snapshots and `apply`. Teach the codec, `one_radio` and the viewers' server the coded packet and its shorter payload.
6. Plan for asks, drains, guarantees, backhaul and weak links' upper layers. Teach `plan`, `explain` and the pages. There is no search or renewal, so a plan only ever gets local repairs.
7. Close a generation by time, or a nearly still picture would be given up. Scale the waits to delays other than 2.5 s.

## What the tree can learn

- Nine slots are a step, worth much more than 0.4 Mbps to the viewers who ask for four layers.
- The worst-served access point is often at the relay that was killed and then paused. It returns with a short lag, and shows only the base layer for 5 to 10 s. After a pause `Playout.start` never waits, since it counts from the pause's start.
- A thin top layer that only takes what is left is nearly free, and makes a ladder that is too full harmless.
- A plan that follows measured loss gained here, because a change moves a few slots and no branch.
- A receiver can give a late layer up just until the next keyframe. That was not set against the tree's stops of 3 to 24 s.

## Running it

```sh
git checkout 3d0bffe1 && git apply several-feeders.patch    # a copy from outside the checkout
export LANTERNCAST_CODED=1
pytest tests/coded
lanterncast compare city.json --scenario night.jsonl --seeds 4 --method search --out coded --against tree
```

Without the switch, a night of old-town had the same rate, plans and number of packets as 3d0bffe1. The other tests have not been run with the patch.
A night of lantern-bay takes 3 GB, and its record 380 MB. `LANTERNCAST_TUNING="chase=0,top_bias=50"` changes any setting in `mac/coder.py`, or any that is read by `tuned`.
`payloads=0` leaves out the payloads' arithmetic, which a test shows to change no record. The tuning runs used it.
