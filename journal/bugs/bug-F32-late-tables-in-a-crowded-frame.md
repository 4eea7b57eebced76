# F32: relays lag an epoch 5 s after a disaster in a crowded frame (open)

**Found by** the project's own disasters: `--radios`, `loss` 8101009, on commit 034bc85.

**How it showed.** A river city of 900 relays has 60 slots, and a base layer of two. Every link loses 30% for 1.4 s, and 113 links are cut. Five seconds later
the audit holds the mesh to have settled, and finds relays that still send epochs 21 and 23 while 25 runs. That breaks promise 1's switch in one frame, and with it promise 3's rule for running rows. Nothing collides.

**Cause.** The loss makes every relay report. With another seed in the same city, 4,300 alerts waited and 3 to 18 a frame reached the gateway, so the queues overflowed. A lost report comes again only after a longer and longer gap.
The leader hears nothing new, and ends the rescue with 15 cut links unknown to it. Its plan feeds 262 relays over one of them. They go dark again, and get stamps only by turns, which is slower than a lease.

**Wrong guesses.** That epochs overtook their tables: the tables could not cross the cut. And that [the fuller rescue plan](bug-F8-deep-and-crowded-cities.md) caused it: this city's rescue plan is the same as on 47137e2, where the seed is clean.
[F31](bug-F31-facts-multiply.md) was not tried by itself. On a393a27 the seed passes, but only because a second rescue starts just in time.

## Attempts

| | Rule |
|---|---|
| A | A rescue that can miss nobody lasts, up to its 3 s, while 20 relays that were dark have not said that they are lit. Their links are in the same reports. |
| B | A repair is dropped if news that came while it was planned shows that it would darken 20 more relays than the running plan does. A large one takes 0.6 s. |

The same disaster was played with six other seeds, and for 3 s longer. Seed 8101009 was played on 034bc85.

| Rules | Ragged, of 6 | Had a second rescue | Dark access-point seconds, mean | Seed 8101009 |
|---|---|---|---|---|
| None | 0 | 5 | 3,824 | Ragged |
| A | 2 | 2 | 3,153 | Clean |
| B | 0 | 5 | 3,824 | Ragged |
| A and B | 1 | 1 | 2,957 | |

A spares most of the second blackouts. But it ends the rescue later, so a cut that is still unknown then shows after the 5 s. Applied to any rescue, it also kept three other crowded cities on the base layer about 1 s longer for nothing. It was not kept.

B was kept, since it never commits what is known to be worse. With A it dropped two plans that each left 261 relays out. By itself it changed little, and it does not cure this bug.

**Not tried.** Giving reports of cut links a queue of their own, ahead of those of loss and darkness.

**Tests.** B has the one named F32 in tests/controller/test_controller.py. The bug has the expected failure `test_relays_switch_together_once_a_crowded_city_has_settled` in tests/simulation/test_known_breaches.py, which turns on the seed's luck.
