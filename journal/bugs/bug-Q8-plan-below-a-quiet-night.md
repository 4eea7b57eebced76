# Q8: `plan` named a lower rate than a quiet night gives

**Found by** earlier outside checks, made by models.

**How it showed.** On a real map of 147 relays `plan` said 4.4 Mbps, and a cluster with no faults reached 5.2.

**Cause.** The search must guess each sender's losses before it knows the tree, and guesses from its worst link. The last step took slots away where the guess
was too low, but gave none back where it was too high. The cluster's improvements did.

**Fix.** The first build of 0.3.0 reached 5.2 on that map. Each plan that `plan` weighs now also takes the cluster's own small steps for the rate, which lifted
4 of 120 random lossy meshes. That map now gets 5.6, and a simulated 30 s ran the same ladder, with a worst-served rate of 5.27.

**Test.** `test_plan_names_no_lower_rate_than_the_first_small_steps_of_a_quiet_night_reach` in tests/planner/test_lossy_cities.py.

**Wrong guesses and failed attempts.** Lifting only the winner let a plan with no reserve come out ahead again, on 2 of 150 meshes.

**Left.** A cluster searches all night, and also feeds over links that lose 7 to 12%, so it can still pass the first plan.

**Cost.** Those steps run after `--seconds` are spent, on lossy meshes only.
