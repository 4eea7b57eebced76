# W523: a shortfall was excused by frames that were not its own

**Found by** an independent checker, a model, which [read c5b91e6c..f061c24c](../checking-the-kinder-judges.md).

**Causes.** A whole second was passed over if any frame of it followed a failure. In a long lack, one search that found no room spoke for many seconds, and could be of a frame before the lack. And the witness always packed the base layer anew, which first fit can fail to do where the planner has.

**Fix.** Lacks are cut at the very frames. Each second has its own search, which first leaves the base layer where the plan has it. Only the thorough search is rationed.

**Cost.** Two first fits for each second of a long lack. The time was not measured.

**Tests.** The two named W523 in tests/simulation/test_judges_excuses.py. The third cause has none of its own.
