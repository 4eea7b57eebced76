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
