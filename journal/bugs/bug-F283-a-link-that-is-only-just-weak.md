# F283: a link that loses just 60% got no slots for repairs

**Found by** a model, with [the audit's new clause](bug-W282-no-judge-of-weak-links.md). Simulated only.

In a row of three relays with one layer and an empty frame, the last had the base for 25% of 30 s, and no new plan came. At 50% loss it had it for 97%. With upper layers their slots mend the base, which hid the fault.

**Cause.** Plans ask no slots for a link that is believed to lose over 60%. The first guess was that noise puts half of the measurements above that. It is worse: a report rounds any loss from 57 to 69% to 63%.

**Fix.** The controller gives the limit of weak links the benefit of the doubt that it gave the limit of usable ones. A link is believed to lose at most 60% while rounding or chance explains the rest. The mesh file's figures stay exact.

**Tests.** `test_f283_*` in tests/controller/test_losses.py and tests/simulation/test_judges_of_orders.py.

**Cost.** A link that loses up to about 70% is planned for, and named, as one of 60%.
