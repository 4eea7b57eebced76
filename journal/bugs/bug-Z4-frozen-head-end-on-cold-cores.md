# Z4: the test of a frozen head-end failed on two cores with cold caches

**Found by** the 0.2.0 release's own test runs, on one machine of five. A starved relay was recorded as paused too, so the story had one event more than the test expects.

**Cause.** It is inferred, and was not shown again. Two workers shared two cores, and one compiled the planner and the air for a minute while the other's cluster had to answer within a second or two.

**Fix.** `make test` compiles everything in its first part, and gives each test of real time four cores, or all that there are. So on two cores such a test runs alone, with warm caches.

**What was tried.** The three frozen-machine tests ran with cold caches and two workers, on two cores that other jobs kept busy. All passed, in 455 s, so there is no case that fails without the fix.

**Test.** `test_a_frozen_machine_is_left_behind_and_comes_back`, unchanged.

**Cost.** The tests take longer on two cores.
