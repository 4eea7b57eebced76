# Starving relays

**Problem.** Four of rough nights 3001 to 3100 broke promise 4, and so did one of 3101 to 3148. Three more of those 48 came within 0.7 s of it, as did one of six festivals of lantern-bay-real.

All runs are simulated. A *break* is a run's longest outage or starvation. Every fifth frame I noted each radio's newest packet, holes, queue, feeder, next hop and waiting facts, and with them each change in the leader's beliefs.

## What the traces showed

My first guess was that the rule of a tenth withheld a rescue that these nights needed. It was wrong. In every breach the leader would have done the right thing, but had not heard from the relay that was starving.

| Runs | What waited | Bug |
|---|---|---|
| 3021, 3033, 3063, 3114 | A mast that had come back held over 100 facts for 3 s, and sent only acknowledgements. | [F1400](bugs/bug-F1400-acknowledgements-crowd-out-facts.md) |
| The same | Its patch left it one slot, which the base layer fills. | [F1402](bugs/bug-F1402-roofs-take-their-masts-slots.md) |
| 3078, the festival, and `downpour` 7300012 | Facts waited for a next hop behind a link that lost 80 to 95%. | [F1401](bugs/bug-F1401-words-wait-for-a-bad-next-hop.md) |
| 3104 | The word came, and the leader waited for a second one. | [F1403](bugs/bug-F1403-unexplained-darkness-waited.md) |
| 3132 | A sender of one slot skipped its queue before that counted as strain. | [F1404](bugs/bug-F1404-a-standing-base-queue-was-no-strain.md) |

So the mechanism is the one that was there, with its gaps closed. A starving relay says so, its word leaves by any neighbour that has a way up, and the leader makes all its neighbours send the base layer. No trigger of the rescue was added.

## What each gained

| Break, s | Before | Facts: F1400 and F1401 |
|---|---|---|
| 3021 | 3.74 | 1.57 |
| 3033 | 3.23 | 1.43 |
| 3063 | 3.69 | 1.36 |
| 3078 | 4.01 | 1.61 |

That column also had a first version of the patch's prices, which gave the three masts no slot more. I had taken their price limit for too low, and had not seen that their own roofs took the slots back.
The prices were then judged on four recorded jobs. The dark mast holds 3 slots in place of 1, and the eight others lose 5 to 16 in all, in place of 12 to 23. Nobody loses a layer either way.

| With F1400 to F1403 | Before | After |
|---|---|---|
| Nights 3101 to 3114: mean break, and worst, s | 1.74, 4.13 | 1.52, 2.02 |
| Their worst-served Mbps | 4.68 | 4.70 |
| Their base-only share, % | 0.86 | 1.11 |
| Their plans a minute | 67 | 66 |
| `downpour` 7300001 to 7300012: mean break, and worst, s | 1.69, 3.00 | 1.39, 1.88 |
| The festival's seed 4, s | 2.93 | 1.02 |

The base-only share rose by one rescue in night 3108, which had 5.9% for 1.2%. It was a squall round a few masts, taken for a downpour ([F1405](bugs/bug-F1405-a-squall-round-masts-called-the-rescue.md)). Without it that night has 1.1%.
F1403 was not measured by itself.

## What lost

**A second slot for senders of the base alone, from 6% of loss** and not 11% (`paths/tables-share.patch`). While plans change four times a second, tables take what such a sender has left for repairs. That starved a roof for 2.19 s in night 4020.
On six nights of masts with real links, the mean break fell from 1.70 to 1.59 s, and the worst to 1.82. But the rate fell from 2.41 to 2.27 Mbps, and the base-only share rose from 2.1 to 2.5%.

**Not built.** A relay could call itself dark while its holes are old, even if the oldest is being mended. That would also keep every relay dark through its catch-up after a break, and so prolong patches and rescues.

## What is left

The longest breaks are now where a district comes back in waves, and each repair leans on a roof that is still off. They take about 2.2 s.

[A deep, lossy strip](bugs/bug-F1407-a-deep-lossy-strip-starves.md) still broke the promise, until [a later change](floods-that-starve-the-base.md).

## On new seeds

With F1400 to F1404, nights 4001 to 4040 kept every promise, with a longest break of 2.24 s. So did 55 disasters from seed 9400000, with 2.65 s. That batch was stopped before five of its downpours, and one of those [broke the promise](bugs/bug-F1408-the-heaviest-downpour.md).
docs/benchmarks.md has 80 more nights, on a build that also has F1405, F1406 and that day's changes to the planner and playout.
