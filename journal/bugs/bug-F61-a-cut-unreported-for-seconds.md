# F61: a cut goes unreported for seconds, and relays switch late

**Fixed.** It is of F32's kind, and broke promise 1. The disaster `loss` 895020 with `--radios` has 31% loss for a second, and then cuts 156 links. Five seconds later the leader still believes in one or two of them, and
its plans feed senders over those. Listeners then lag an epoch in what the audit counts as calm. It has shown in three builds, with one, two and four districts, and a frame's difference hides it.

Following each such link from both its ends to the leader showed three causes.

- **Fixed.** One end had called the link down. The other had not heard it for 1.5 s, but a rescue had excused that silence, so it reported the link as up. Being over a second later, that report won.
  A link that has been silent for a second is now reported as unjudged. The disaster then keeps its promises in two districts and in four, though its plans still lean on a cut link, for the next two reasons.
- Both ends call a link down and say so several times, and nothing of it has reached the leader 4 s later. They were queued: 9,000 facts were held for 2,700 subjects. Next hops formed loops, which a steadier choice has ended.
  A sender with one slot and a backlog gave alerts no slot, and they now have [a share](bug-F60-a-backlog-on-one-slot.md). A sample too small for the leader to use is no longer news.
  A cut's alert could still take 3.5 s.
- **Fixed.** Reports from two ends that then fall silent for a second are taken for stale, and the link is tried again. It tied with the good links of live relays that were presumed dead. A link that was once reported down is now the last resort.

## The rest

A probe timed each cut link twice: until one end *detects* it, and the *transit* from there to the leader. `loss` 8200452 with `--radios` (300 relays, 113 cuts) switched late in both seeds tried, once it was played 3.5 s longer.
The guess had been that the reports only queued. Detection was as slow.

| Each line adds to the one above; s, in two seeds | Slowest detection | Slowest transit | All known after | Late switches |
|---|---|---|---|---|
| As it was | 3.5, 3.5 | 3.4, 3.2 | 4.2, 4.0 | 66, 1 |
| Ranks, and no loss in loops | 3.5, 3.5 | 1.7, 1.7 | 3.9, 4.2 | 0, 9 |
| A rescue forgives no silence | 1.9, 1.8 | 1.8, 1.6 | 2.4, 2.4 | 0, 0 |
| Links fail together, and fewer repeats | 1.5, 1.6 | 1.6, 1.9 | 2.1, 2.1 | 0, 0 |

- **Ranks.** The first word that a link has gone or come back, and a want of rows, overtake other alerts and have room of their own in every radio.
- **Loops.** For half a second after a cut, the next hops behind it form loops. A fact that came round was taken for a copy and dropped, and its third saying was not urgent.
  Each radio now counts a pass in the fact's tag, so only a true resend looks like one. A bit for "resent" was not built: it fails whenever a first try is lost.
- **The rescue.** Its start set every link's silence back to nothing. After heavy loss a listener is given a dozen turns, so that cost 2 s.
- **Together.** A listener that has been silent for as long as a link that is already down gets four turns, whatever its loss. At 900 relays nine cuts in ten were then detected in 0.6 to 0.7 s, and not 1.2 to 1.3.
- **Repeats.** An ordinary fact is first repeated after 192 frames, and not 48. At 900 relays they had been said at 3,000 a second and delivered at 700. About 7,000 still wait after such a disaster.
- **A slot at once.** With fewer repeats about, a few reports were no crowd, and crept along beside full video packets. One of the first rank now takes a slot.
  After twelve trunks die in a town of 120, the leader then learns sooner than at first in 10 of 13 towns, by 6% on average.

The cuts were now known in time, but `loss` 895020 still starved 400 relays for 3.8 s in one seed of four, as it had in one of two before. The rescue fetched a backlog that was 2.2 s old, on rows of one slot, and fell further behind.
In a rescue the age of the packet that ends a break now counts toward what can be bridged. The four seeds then starve for 1.6 to 2.4 s. Bridging 0.65 of the delay there, and not 0.75, changed nothing.
`loss` 8200452 still starves for 3.2 to 4.1 s, because its rescue misses the district. That is [F8](bug-F8-deep-and-crowded-cities.md).

Those figures come from the seeds that the fix was tuned on. `loss` 895020 was later played in districts of 320 with two new seeds for its air, 7101 and 7102. Neither broke a promise, and they starved for 1.5 and 1.7 s.

Tests: those named F61 in `tests/mac/test_facts.py` and `tests/relay/test_neighbours.py`, and `tests/simulation/test_backlog_in_a_rescue.py`.
