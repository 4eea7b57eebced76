# M7: any loss kept the audit from judging guarantees

**Found by** the independent checker, a model. With 1% loss on an unrelated link, 22 s of shortfall passed.

**Cause.** The audit accuses only with a witness, whose slots allowed for no repairs. So it judged only while no packet had lately been lost anywhere, and no link had changed its loss.

**Fix.** A shortfall has two honest excuses, no room and bad luck, and the audit now rules out each by itself.

- In the witness, a sender of n slots holds n ÷ (1 − 2q)², where q is the worst loss on any of its links of late, up to 20%. That is more than the planner pays.
- Behind a sender with any lossy link, a shortfall counts only while the running plan itself gives too little. Behind clean senders, all of it counts, as before.

Loss on usable links, changing or not, no longer turns the rule off. A failure anywhere still does for 5 s and the delay, and so does a link that has become unusable, for as long as it stays so.
The rule that an order costs no base picture had the same hole, and now passes over only those relays that have a lossy link on their own paths.

**Not chosen.** To look for loss only on the guaranteed paths is sound too, but says nothing where every link is lossy. To read the contract's clause literally, and fail any shortfall while another has more than the base, would fail guarantees that cannot be met.

**Tests.** `test_m7_...` in tests/simulation/test_judges_of_orders.py. Two of its cases failed before, and the third shows that a frame with no room for repairs is not accused.

## The second fix

A reviewer, a model, found that the first caught 2 of 7 planted shortfalls, and that one guarantee with no room hid all others. The witness is now audit/room.py.

- Each shortfall has its own, in which the other guarantees keep what they get.
- It tries the plan's tree and twelve sets of cheap paths. It packs the base layer anew, without standbys.
- A sender of n slots holds 0.9n ÷ (1 − q)², where q is the loss to its own child. The encoder fills 0.84, and the planner pays for 0.8.
- A link that stays unusable no longer turns the rule off. A long shortfall with no witness is in `not_judged`, with its seconds.

In 30 towns of 80 relays, with 60 to 120 slots and 2 to 8% of changing loss, no honest run was accused. In 13, ignoring the guarantee left short one that the honest run met. The audit failed 9, and named the other 4 as not judged.
With a whole n in place of 0.9n, it failed one of the first four and not two; with the standbys kept as well, none.

The test's case with "no room for repairs" had room: the honest controller meets it in 2.8 s. It now expects the breach, and a smaller frame has taken its place.

## The four that were missed

Their towns were not kept, so 30 more were drawn in the same ranges. In 13, ignoring the guarantee left short one that the honest run met, and the audit failed all 13. In 4 more both runs were short, and both were not judged.
So the misses did not repeat, and nothing shows them cured. The witness has since gained [one more way to pack](bug-W523-shortfalls-excused-by-other-frames.md), but it is still a heuristic. A miss now reads [*not judged*](bug-W524-not-judged-was-called-kept.md), and never *kept*.
