# Q6: the reserve lowered the lowest rate

**Found by** earlier outside checks, made by models.

**How it showed.** `--no-reserve` gave a higher rate in 5 cities of 18. With equal steps, so did 36 of 600 random lossy meshes, and a textbook tree beat the
search on 11.

**Cause.** A search with a reserve first tries each rung for every access point, which spends its steps and leaves it other senders to start from. Sizing for
loss then thinned the ladder before it took a standby.

**Fix.** planner/best_plan.py sets a plan below the top rate beside the search with no reserve and the textbook trees. A winner among those gets its reserve by
the local steps, which never lower the rate. Sizing also tries giving up standbys first. With equal steps the promise now holds by construction.

**Test.** `test_neither_the_reserve_nor_the_search_gives_a_lower_rate_than_a_plainer_plan` in tests/planner/test_lossy_cities.py.

**The second cause.** The command's `--no-reserve` also let relays with no access point go without the base layer, so it was another search. In 18 generated cities at 2.5 s each,
it came out a slot higher in 2, while no reserve with the base for all came out higher in none. Repairing such a plan to bring everybody the base lost the slot again, so it was no use as one more rival.

That rate was itself a wrong answer. Take a gateway, a relay with an access point, and behind it a relay with none, in a frame of 16 slots. Control takes one and five layers 15, so `plan --no-reserve` said 6 Mbps.
But `run --no-reserve` lights every relay, because control travels with the base layer, and so runs 5.6. `plan --no-reserve` now lights every relay too. It is then the very search that `plan` is set beside,
so with equal steps and seed it cannot be higher. Only the comparison with the exact solver still leaves such relays dark.

Two searches that the clock ends may still differ by a slot, with any options, since finding the best plan is NP-hard. `plan` prints the bound beside its rate.

**Tests.** The two named Q6 in tests/planner/test_true_answers.py.

**Cost.** With `--steps`, a plan below the top rate takes about twice as long.
