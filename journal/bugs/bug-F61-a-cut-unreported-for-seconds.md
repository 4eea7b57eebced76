# F61: a cut goes unreported for seconds, and relays switch late

**Open.** It is of F32's kind, and breaks promise 1. The disaster `loss` 895020 with `--radios` has 31% loss for a second, and then cuts 156 links. Five seconds later the leader still believes in one or two of them, and
its plans feed senders over those. Listeners then lag an epoch in what the audit counts as calm. It has shown in three builds, with one, two and four districts, and a frame's difference hides it.

Following each such link from both its ends to the leader showed three causes.

- **Fixed.** One end had called the link down. The other had not heard it for 1.5 s, but a rescue had excused that silence, so it reported the link as up. Being over a second later, that report won.
  A link that has been silent for a second is now reported as unjudged. The disaster then keeps its promises in two districts and in four, though its plans still lean on a cut link, for the next two reasons.
- Both ends call a link down and say so several times, and nothing of it has reached the leader 4 s later. They were queued: 9,000 facts were held for 2,700 subjects. Next hops formed loops, which a steadier choice has ended.
  A sender with one slot and a backlog gave alerts no slot, and they now have [a share](bug-F60-a-backlog-on-one-slot.md). A sample too small for the leader to use is no longer news.
  **Still open:** a cut's alert can wait 3.5 s among about 7,000 facts of light, shortness and loss. Letting it overtake those is untried.
- **Fixed.** Reports from two ends that then fall silent for a second are taken for stale, and the link is tried again. It tied with the good links of live relays that were presumed dead. A link that was once reported down is now the last resort.

With these the disaster keeps its promises in two districts and in four.

Test: the first case in `tests/simulation/test_backlog_in_a_rescue.py`, which was written for F60 and until then allowed only breaches of promise 4.
