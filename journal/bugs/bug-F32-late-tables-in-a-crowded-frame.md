# F32: relays lag an epoch 5 s after a disaster in a crowded frame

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

**Tests.** B has the one named F32 in tests/controller/test_controller.py.

## The fix

Radios acknowledge facts hop by hop (`mac/facts.py`). Each holds only the latest fact on a subject, and takes no more when full, so none is dropped. That replaced up to five blind copies at each hop.
`tests/mac/test_facts.py` failed in seven cases of eight before it. The seed above passes on 84ce0e3 too, so it shows nothing.

The measure is how many of the 113 cut links the leader still does not know, in the same city with other seeds.

| | After 1 s | 2 s | 3 s | 5 s | Dark access-point seconds |
|---|---|---|---|---|---|
| 84ce0e3, four seeds | 87 to 112 | 25 to 50 | 9 to 12 | 0 to 4 | 1,663 to 3,838 |
| Acknowledgements alone, four seeds | 75 to 113 | 13 to 77 | 0 to 60 | 0 to 1 | 1,869 to 8,072 |
| With [the new transport](../mending.md), two seeds | 56 | 9 | 0 and 2 | 0 | 18 and 19 |

So acknowledgements alone did not cure it: the facts were no longer lost, but waited as long. The crowd had to shrink too. A change of loss is no longer an alert, and relays whose buffer hides the loss do not report darkness.
