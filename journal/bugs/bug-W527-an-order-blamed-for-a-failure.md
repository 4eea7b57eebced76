# W527: an `apply`'s cut was blamed for an outage elsewhere

**Found by** the outside checker, in `swarm --seed 2 --maintenance --growth --head-ends 2`. A gateway's outage of 0.21 s was in no failure's cost.

**Cause.** With no cause on its path, a break goes to the gravest recent event, and a removed link's cut counted as grave. The first guess had been that the checker was wrong.

**Fix.** In the audit, maintenance is the least grave of all. It still gets what it really cuts off. The operator's page is unchanged.

**Test.** `test_w527_...` in tests/simulation/test_judges_excuses.py.
