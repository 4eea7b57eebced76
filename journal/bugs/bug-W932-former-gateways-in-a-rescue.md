# W932: the outside checker took former gateways for sources

**Found by** a model that [checked the judges](../checking-the-last-repairs-of-the-judges.md), by planting breaches in the simulator. It blamed a right rescue in a storm, and passed one that stayed for 14 s.

**Cause.** `Record.flood` began at every roof that was ever a gateway, unless it was told otherwise.

**Fix.** It has no default, and the checks of rescues and districts give it the gateways of the time. The product is unchanged.

**Of the same kind.** With no majority, the audit took a gateway without a cable for a source, and so blamed an outage that needed a new plan.

**Tests.** `test_w932_...` in tests/outside/test_rescue.py and tests/audit/test_promises.py.
