# W105: one lossy link turned checks off for the whole city

**Found by** a reviewer, a model, who planted an outage after a drain. With one link at 1% the audit judged no frame, and said "kept".

**Cause.** *Calm* was one state of the whole city. A first fix looked at a relay's own path for harm from orders, but any loss there still excused it, unsaid. Switches and the outside checker were unchanged.

**Fix.** Both judges now decide for each relay.

- A late switch is excused only if the air's record has a lost packet at a relay of its path in the last 5 s, or a link of that path changed its loss then. The outside checker goes by those relays' lossy links.
- An outage after an order is passed over only if a link of its path lost in bursts, or so much that five tries could all fail: 6.3% at the usual delay. `not_judged` then says for how long.
- A link that stays unusable no longer turns either check off for others.

An event that fails something still suspends them everywhere for 5 s, since a repair or rescue may touch anybody. The rule on layer changes is still off while any link stays unusable, as the contract has it, and `failing_s` says for how long.

**Tests.** Those named W105 in tests/audit/test_excuses.py. W3's test let a loss at r3 excuse r1, which is above it. Its loss is now on r1's own link. **Cost.** None was measured.
