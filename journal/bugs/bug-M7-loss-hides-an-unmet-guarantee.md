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
