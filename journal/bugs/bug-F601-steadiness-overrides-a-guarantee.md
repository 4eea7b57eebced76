# F601: a relay held back layers that were guaranteed

**Found by** an independent tester, a model, on real processes. After four orders about another street, a guarantee of 6 Mbps gave 2 for a minute, though the plan sent all layers.

**Cause.** After orders, a relay refuses a rise that could lead to a fifth change in a minute (M1). It did not know that it had a guarantee.

**Fix.** Its row in the slot table says so, and it then refuses no rise. Naming it in the stamps was rejected: they have two spare bits, so that would take seconds and sometimes name the wrong roof.

**Test.** `test_f601_…` in tests/simulation/test_orders_in_time.py.

**Cost.** One byte in such a row. An operator who gives and withdraws one roof's guarantee three times in a minute now makes its layers change more than four times, which `audit` reports. No relay can keep both rules then.
