# M4: an `apply` waits for a gateway, and for the end of a rescue

**Open. Found by** the outside checker, in `swarm --growth --relays 50`, seeds 207 (with `--lossy`) and 121 (with `--head-ends 2`).

With a majority, a change should be in force within 3 s or be refused. But a controller that hears no gateway commits nothing, and none commits during a rescue. In seed 207 the only gateway was paused,
and in seed 121 both head-ends were paused in a rescue. The order is kept, and comes into force afterwards. The audit excuses both waits, and the outside checker does not.

So a city whose gateways are all dead cannot be given a new one by `apply`. That needs more than a commit: an added gateway may start only once an earlier one has run its epoch ([growing.md](../growing.md)).

Test: `test_m4_an_apply_is_stored_or_refused_while_no_gateway_lives` in `tests/simulation/test_growth.py`.
