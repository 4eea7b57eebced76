# F2050: an order that changed no plan ended a storm's rescue

**Found by** a reviewer, and shown by a tester. Both are models. At 58% loss, `source auto` took the rescue away for 40 of 45 s.

**Cause.** Only notices and the confirmation of an `apply` were known not to need a plan on the air. A repeated drain, a choice or a refusal counted as due.

**Fix.** `keeps_plan` replaces that list of exceptions. Only another mesh, other drains or other guarantees in force end a rescue. All else is committed beneath any rescue that has run for a second.

**Failed attempt.** Guarantees were at first kept beneath the rescue too, since that overrides them anyway. W604's test requires a guarantee's plan to be on the air in 3 s, so that was undone. It also showed that orders could wait 12 s for a storm to hold the rescue.

**Cost.** None was found. A guarantee still ends a storm's rescue, as a drain does.

**Test.** tests/simulation/test_orders_in_a_storm.py.
