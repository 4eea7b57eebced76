# F2050: an order that changed no plan ended a storm's rescue

**Found by** a reviewer, and shown by a tester. Both are models. At 58% loss, `source auto` took the rescue away for 40 of 45 s.

**Cause.** Only notices and the confirmation of an `apply` were known not to need a plan on the air. A repeated drain, a choice or a refusal counted as due.

**Fix.** `moves_nobody` replaces that list of exceptions. Only another mesh or other drains end a rescue. All else is committed beneath it, guarantees too, since a rescue overrides those anyway.

**Cost.** A guarantee that is given in a storm takes effect when the rescue ends.

**Test.** tests/simulation/test_orders_in_a_storm.py.
