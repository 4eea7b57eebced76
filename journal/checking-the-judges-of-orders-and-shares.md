# Checking the judges of orders and shares

A model that wrote none of the changes read every change since 38143b33 to the audit, the outside checker, the simulator, the fault generators, the test harness and the existing tests.
It planted breaches where it had doubts. The question for each was whether it is as strict as before, or kinder only where the contract is.

## What was kinder

| Change | Planted | Result | Now |
|---|---|---|---|
| A refusal with `taken_back` excused an `apply` | The refusal with no restoration, and the mesh in force after 5 s | Both judges passed it | Mended. Both catch it. |
| The same | A take-back that removes another roof | Both passed it | Mended. Both catch it. |
| An access point that a refused `apply` removed was owed nothing meanwhile | 5.65 s of darkness | The audit said 2.8 s, and promise 4 kept | Mended. It is broken. |
| A roof that is switched off for a refused `apply` counts as unreachable | Only a new roof that cannot start. The product did the rest. | An old roof was dark for 3.0 s. The report said 0.94 s, and both judges passed it. | The product is mended (W1161). **The judges are still blind to it**: the record does not tell such a kill from a scenario's. |
| T113's test is a swarm seed, whose `apply` is now taken back | T113's fault | It failed at 38143b33, and passed afterwards | A story in tests/simulation/test_removals.py catches it. |
| The orders' model delivered only the live desk's request | An inbox that takes a stale request | It passed | A dead desk's request may come late, and a controller may read without proposing. That fails the planted inbox, and the product passes. The largest case takes about a minute. |
| The tolerance for `frozen_share_p99` was that of the briefest roof | Nothing: found by reading | One roof could make it exceed 1 | Mended, with bounds for each access point. |

**A refusal passes every test that only asks for a clean audit.** The contract allows it, so this is no fault of the judges, but such a test no longer shows that an `apply` came into force.
Of swarm seeds 1 to 40 (`--growth --relays 20`), five had 11 applies taken back: 16, 20, 22, 23 and 24. 38143b33 passes those five with none. The swarm does not count them.
Seed 39 crashed the planner (F1160, since fixed). Take-backs were logged in the tests of growth, removals, cables, maintenance and restarted desks, less those marked `long`, and only T113's had one.

## As strict as before, or kinder by the contract

| Change | How it was checked |
|---|---|
| A take-back that is never stored | Planted. Both judges catch it. |
| W901: a replaced `apply` | Read. The one that replaces it is still judged. |
| W930 to W932, W1004, and no excuse for an `apply` that waits | Read. They are stricter, or count the gateways of the time. |
| An outage behind an uncabled gateway may wait for a majority; pictures may be skipped after a head-end restarts within a frame | Read. The contract allows both. |
| `mesh_sizes` | Read. What meshes/ names is still owed. |
| A removed roof's `drain` is on record once it is stored | Read. Its 3 s begin later, but the `apply` must still run in 3 s, and a plan that marks the roof binds at once. |
| The audit's `Backbone` | Two rough nights of 60 relays had equal reports and situations with and without it. It spared 69 searches. |
| Successors of the tests of W462, W542, W600, T820 and T824 | Five faults were planted: no bridge, a proof that always passes, one that never does, waiting for a lost gateway, and forgetting an unproven path. Each fails a test. T820's case of a command that joins has no successor of its own; W660's covers it for paths. |
| The orders' model | It catches a desk that opens over an unconfirmed `apply`. It has no `PROVING` phase and no dry run, which only stories test. An inbox that goes back to older orders passes it, since a leader there always reads the newest. |
| Tests that hold a watchdog back | Read. Each command stays stopped as long as before. T100's test also passed once without the hold, but no test with real processes now stops the air's command beside a deputy with the defaults. |
| T101's torn copy | With no checksum, and with no check of age, it fails. |
| The page's tests | Read. W890's and W1007's successors assert more. The staged page has fault buttons, and a new test covers a page without them. |
| E87's feed no longer states its length | Read. One that does is now a film. |
| `make test` | Its two passes collect 4,763 and 1,872 tests, which are all 6,635, each once. Every test function is collected. Nothing retries. |
| `simulation/costs.py`, `simulation/stories.py`, `benchmarks/disasters.py` | Unchanged. A leader's trial is charged as a repair. |
| `maps/nights` for `benchmarks/nights.py` | Ordinary nights 201, 202 and 206 have equal meshes and scenarios. `compare` exits 1 on a broken promise too. |
| Hindsight | It no longer takes the running plan's rate where that is higher, and looks every 5 s, so shares may read higher than 0.3.0's. One small night gave 6.0 Mbps both ways. |

## Not checked

Most new test files were not read, nor were the rough nights compared with anything. `make test` was collected, not run. `benchmarks/planning_costs.py` was not run.
