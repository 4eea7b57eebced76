# Q6: the reserve lowered the lowest rate

**Found by** earlier outside checks, made by models.

**How it showed.** `--no-reserve` gave a higher rate in 5 cities of 18. With equal steps, so did 36 of 600 random lossy meshes, and a textbook tree beat the
search on 11.

**Cause.** A search with a reserve first tries each rung for every access point, which spends its steps and leaves it other senders to start from. Sizing for
loss then thinned the ladder before it took a standby.

**Fix.** planner/best_plan.py sets a plan below the top rate beside the search with no reserve and the textbook trees. A winner among those gets its reserve by
the local steps, which never lower the rate. Sizing also tries giving up standbys first. With equal steps the promise now holds by construction.

**Test.** `test_neither_the_reserve_nor_the_search_gives_a_lower_rate_than_a_plainer_plan` in tests/planner/test_lossy_cities.py.

**Still open.** The command's `--no-reserve` also lets relays with no access point go without the base layer, so it is another search. In 18 generated cities at 2.5 s each,
it came out a slot higher in 2, while no reserve with the base for all came out higher in none. On one of those cities, four seeds gave 2 ties and a win each way. Repairing
such a plan to bring everybody the base lost the slot again, so it is no use as one more rival. `test_no_reserve_on_the_command_line_finds_no_higher_rate` in
tests/planner/test_true_answers.py is the expected failure. With `--seconds`, the second search also gets only the time that is left. A cluster's first plan is the plain search's.

**The two cannot always be equal.** Take a gateway, a relay with an access point, and behind it a relay with none, in a frame of 16 slots. Control takes one and five layers 15, so `--no-reserve` gives 6 Mbps.
Lighting the last relay, as P3 requires of `plan`, takes one more slot that the gateway cannot share, so the best is 5.6. `test_the_base_layer_for_a_relay_with_no_access_point_can_cost_a_slot` shows it.
In a large city an inexact search cannot tell that cause from bad luck.

**Cost.** With `--steps`, a plan below the top rate takes about twice as long.
