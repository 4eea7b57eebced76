# Z1741: a capped simulation on a full machine was judged only at its end

**Found by** a model, when the audit of a six-hour simulation got no CPU for minutes.

**Cause.** The audit that follows a record takes only idle CPU, so that it never delays real viewers. A simulation leaves its cores no idle time. On one core, `simulate --cap-mb 8` removed 115 s of a 150 s night before anything had checked them, and reported `whole: false`.

**Fix.** Under a cap, a simulation's audit has the same priority as the simulation. It needs a tenth to a third of the CPU that the simulation does. Without a cap nothing is lost by waiting, so it still gives way.

**Test.** tests/audit/test_follower.py, `test_z1741_under_a_cap_a_simulation_leaves_it_a_fair_share_of_the_cpu`.

**Cost.** On one core the audit's work comes during the simulation, and no longer after it.
