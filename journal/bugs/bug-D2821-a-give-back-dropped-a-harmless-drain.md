# D2821, D2827: a give-back dropped a harmless drain along with one that was refused

**Found by** a tester, a model. A head-end's copy had two drains, and a later order ruled one of them out. Both were lost.

**Cause.** After a refusal the head-end left out all of the copy's drains, or its mesh and format, by the parity of its refusals.

**Fix.** After a refusal it asks for each order that a leader may refuse on its own, and then for the rest (`lost_orders.claims`).

**D2827.** A drain that had been given with `--anyway` was refused beside any later drain, for the darkness that its operator had accepted. The request now allows those whom either side leaves without a path by itself.

**Cost.** After a refusal, one commit for each such order.

**Test.** The cases D2821 and D2827 of `test_f2643_...` in tests/controller/test_lost_orders.py.
