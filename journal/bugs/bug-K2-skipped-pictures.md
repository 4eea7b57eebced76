# K2: a relay could excuse missing pictures by playing sooner

**Found by** a checker, a model. 2.9 s of missing pictures counted as 1 s of darkness, and the outside checker allowed a skip with no break at all.

**Cause.** The contract lets viewers play sooner after a start, restart or reconnection. The audit allowed it after any break of 1 s, as the product does.

**Fix.** Unless the record shows that the relay was restarted or unreachable, both judges count it as dark for as long as the skipped pictures would have lasted. Time in which the head-end made none does not count.
The outside checker also calls a skip with no break of a second a false claim.

**Not chosen.** To make the relay wait would keep its viewers dark for longer, with the same pictures missing.

**Tests.** Those named K2 in tests/audit and tests/outside. Two forgeries in tests/outside/test_delay.py skipped with no such break, and now have one.

**Cost.** Among the records that tests/simulation leaves, about a dozen had a longer outage, by up to 2.9 s, and none a new breach for it. `/status` counts only the time without a picture, so it may show less than the audit.
