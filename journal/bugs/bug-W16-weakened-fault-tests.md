# W16: fault tests had been weakened

**Found by** the project's own review.

**What the first build of 0.3.0 mended.** It put the weakened tests back ([the list](../reviewing-the-judges.md)), and [measured the simulator's costs again](../simulator-costs.md). They were not measured anew after that release's changes to the planner.

**What it left.** The test of a reboot passed any failed audit, even a collision, wherever `plan` had warned.

**Fix.** That test now needs every promise kept. One of its four meshes, 30 hops with frames of 20 ms, then failed by 0.08 s, and is an expected failure under [F8](bug-F8-deep-and-crowded-cities.md) with the same seed and limits.

**Test.** `test_a_reboot_of_everything_takes_about_as_long_as_was_foreseen` in tests/simulation/test_recovery.py.

**Cost.** None.
