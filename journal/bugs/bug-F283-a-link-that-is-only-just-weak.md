# F283: a link that loses just 60% may get no slots for repairs

**Open. Found by** a model, with [the audit's new clause](bug-W282-no-judge-of-weak-links.md). Simulated only.

In a row of three relays with one layer and an empty frame, the last had the base for 25% of 30 s, and no new plan came. At 50% loss it had it for 97%. With upper layers their slots mend the base, which hides the fault.

**Likely cause**, by reading. `worst_children` asks no slots for a link that is believed to lose over 60%, and a measurement of 60% is as often above as below. No fix was tried.

**Test.** `test_f283_...`, expected to fail.
