# W1003: `api.score` ignored loss

**Found by** a tester, a model. On a row of eight roofs that lose 19%, `lanterncast plan` rated a plan at 3.6 Mbps and `api.score` rated the same file at 6. The example ranked a scheduler with no slots for repairs above the search.

**Cause.** `api.score` called the model's `score`, which trusts a row's layers. The commands first cut the plan down to what its slots can carry, with `as_carried`.

**Fix.** `api.score` and `api.unmet_guarantees` do that too, under the conditions that they are given. With none given, a plan's own drains count, as in `explain`.
A scheduler's author had no way to learn what loss costs, so `api.slots_needed` says, and the example pays it.

The same went for a stand-in gateway, which `plan` rates by the backhaul that really feeds it. Every function of the API now does.

**Checked and left.** `repair` and `improve` already price loss. `floor_bound` does not, which leaves it true but loose: it says 6 Mbps for that row.

**Tests.** `tests/planner/test_api_under_loss.py`.
