# F281: relays switched late behind a line that had just grown longer

**Found by** a model, by taking [K4's excuse](bug-K4-a-head-ends-word.md) out of the audit. Simulated only.

A line's delay grew by 0.3 s. At the switch that brought a longer lease, three relays used the old epoch in their turns for up to three frames. Nothing collided.

**Cause.** `Lessor.switch` started an epoch one old lease ahead, and that is the lease which had become too short. At 0.6 s the head-end also stamped a rescue whose every stamp arrived expired.

**Fix.** A switch is later by the greatest lag that a gateway has just reported, if that is more than every lease allows for a cable. It is never beyond the commit's longest lease, which is all that a successor waits out.
While that lease is too short for every gateway, the commit and its rescue wait for one that has a longer. At 0.6 s that also cut the starvation from 3.24 to 2.38 s.

**A first version was unsafe.** It let a rescue too start as far ahead as its commit's longest lease, which the next commit may have forgotten. A rescue now keeps within its own.
tests/messages/test_rescue_model.py spells that history out, and searches all short ones with every switch as late as it can be.

**Not built.** Always waiting for the longer of the two leases would delay every rescue on healthy lines.

**A later step.** While every line is overdue or full, no switch is announced. In the test's drain, with the line lengthened 0 to 15 frames after the order, relays are now late only for 6 to 13.

**No complete fix is possible** with two gateways. One that has the stamp must switch at its start, and cannot know whether the other's copy is delayed. Waiting for an answer only makes another message the last.
A city's only gateway could keep a late stamp off the air and name a later start. That was not built: it would add a lease of darkness to every cut that spans a switch, to prevent a lag in which nothing collides.

**What is left.** A stamp that is on its way as the line grows comes late, and no rule can prevent that. So can one, in the second before the longer lease, to a single slow gateway of several: the others' repairs do not wait for it.
Those relays have missed the switch, and are silent in their stream slots until they hear of it.

**Cost.** Behind a far line, a switch can be later by up to the difference between the rescue's lease and the plan's.

**Tests.** `test_f281_…` in tests/head_end/test_steadiness_on_slow_lines.py. All three lines had late switches without the fix.
`test_f281_…` in tests/head_end/test_dips.py has a strict expected failure for the stamp on its way. Relays switch up to four frames late, and nothing collides.
