# Deaf radios, and feeders that cannot help

**Problem.** A dead relay cost the others almost nothing, and a deaf one broke promise 4 on two rough nights of twelve ([F1021](bugs/bug-F1021-a-deaf-radio-is-not-taken-for-dead.md)).
A link that fails one way is reported by its deaf end, but only while that end is in touch with a gateway. A relay that hears nobody in touch reports nothing, and its neighbours still hear it.

## A neighbour with a stale stamp is down

Whoever hears a relay takes its stamp, and sends it in its next packets. So a neighbour that keeps repeating an older one does not hear this relay, or anybody else who is in touch.
The radio marks such a neighbour, and the relay buries the link as it would a silent one. That takes 26 frames of its own video, or as many of its turns as a silent listener is given, plus what bursts explain.
Nothing else changed: the choice of feeders, the route for facts, the presumption of death and the repair all follow from the link's being down. No bit was added on the air.

These were reasoned about, and not built:

| Option | Why not |
|---|---|
| A radio that hears nothing falls silent | Its neighbours would wait out its silence after it had waited out theirs, and by then it is a listener, which takes up to 15 turns. A district that hears only itself would not be covered. |
| The deaf relay reports its own links down | It needs a majority to have any effect, and every island would raise false alarms. |
| Children ask a sender that is not idle | That mends the base layer, but leaves the deaf relay in the tree, and its district without upper layers. |

Rough nights 1 to 12, against [the baseline](comparing.md), with 95% intervals of the paired differences:

| | Before | After | Difference |
|---|---|---|---|
| Nights that break a promise | 2 | 0 | |
| Worst-served Mbps | 4.45 | 4.54 | +0.09 ± 0.12 |
| Its worst 5 s | 1.07 | 1.90 | +0.83 ± 0.74 |
| Base-only share, % | 1.81 | 1.38 | -0.44 ± 0.54 |
| Longest starvation, s: mean, and worst | 2.09, 4.81 | 1.43, 2.76 | -0.66 ± 0.70 |
| Rescues a night | 0.83 | 0.25 | -0.58 ± 0.50 |
| Plans a minute | 49.8 | 51.8 | +1.9 ± 2.9 |

Nights 2, 3, 9 and 10 had the same rate, starvation and number of plans as before, so the rule changed nothing in their squalls, jammers and brownouts.
The simulation's CPU read 7 ± 4 s less, but the machine's other load differed, so that shows only that there is no large cost.

## Overheard requests

[F1022](bugs/bug-F1022-a-listener-asks-a-feeder-that-cannot-help.md) was a feeder that was alive and heard, and still could not help. A relay cannot tell beforehand which neighbour has the packet and will hear the request.
So it no longer has to: every sender that overhears a request answers it once the first hole is 0.35 of the delay old. The answer ranks as a last retry, so it holds up no base packet. The rule that sent a late listener to its next hop is gone.

Naming the parent in each listener's row would have cured both traced cases too. It was not built, since listeners change parents in most plans, and every such row would have to be flooded.

lantern-bay-real's festival, with each seed's longest starvation in seconds and base-only share in %:

| Build | Seed 5 | 6 | 7 | 8 | 9 | Worst-served Mbps in 5 to 7 |
|---|---|---|---|---|---|---|
| 0.4.0's protocol | **3.09**, 9.2 | 1.79, 4.9 | **3.39**, 0.6 | | | 2.27, 2.69, 2.65 |
| Only the base layer is overheard, and the old rule stays | **3.63**, 7.1 | 1.16, 6.2 | 1.63, 0.1 | | | 2.47, 2.59, 2.69 |
| All layers are, and the rule is gone | 1.12, 0.02 | 1.12, 0.05 | 1.27, 0.02 | 1.30, 0.01 | 1.12, 0.03 | 2.71, 2.63, 2.81 |

The last two rows also have the fix for deaf radios. Adding the cure beside the rule was the wrong guess: in seed 5, holes that were already a second old when a trunk hung made its outage a breach.
Without the rule, none of the five runs had a rescue.

On rough nights 1 to 12 the change was no clear gain, and seemed to cost something. The earlier build has only the fix for deaf radios, and the later one also has W1001's:

| | Before | After | Difference |
|---|---|---|---|
| Nights that break a promise | 0 | 0 | |
| Worst-served Mbps | 4.54 | 4.61 | +0.07 ± 0.17 |
| Longest starvation, s: mean, and worst | 1.43, 2.76 | 1.19, 2.16 | -0.25 ± 0.31 |
| Base-only share, % | 1.38 | 3.56 | **+2.2 ± 2.1** |
| Rescues a night | 0.25 | 0.58 | +0.33 ± 0.50 |
| Plans a minute | 51.8 | 50.9 | -0.8 ± 4.5 |
| CPU of the simulation, s, on a busier machine | 87 | 94 | +6 ± 5 |

The base-only share rose in nights 1, 4, 7 and 12, each of which had a rescue. Only night 4 was traced. Both builds take its jammer for a downpour, and that rescue lasts until a second after the last spoilt link is found.
It took 1.5 s before, which the delay hid, and 2.9 s after, which it did not.

Nights 101 to 110 played no part in the design, and were run on two builds that differ only by this change:

| | Before | After | Difference |
|---|---|---|---|
| Nights that break a promise | 2 (104 and 110, not traced) | 0 | |
| Worst-served Mbps | 4.41 | 4.62 | +0.21 ± 0.39 |
| Longest starvation, s: mean, and worst | 1.88, 3.71 | 1.35, 1.95 | -0.54 ± 0.63 |
| Base-only share, % | 1.99 | 1.68 | -0.3 ± 2.2 |
| Rescues a night | 0.3 | 0.3 | 0 ± 0.34 |
| Plans a minute | 62.2 | 62.9 | +0.7 ± 1.9 |
| CPU of the simulation, s, side by side | 131 | 128 | -3 ± 4 |

So the rise did not come again, and may have been chance. On these nights the base-only share is decided by whether a rescue outlasts the delay.
The next step is to call no city-wide rescue for one district's loss, which would also avoid [F1036](bugs/bug-F1036-a-rescue-starves-a-masts-roofs.md) there.
