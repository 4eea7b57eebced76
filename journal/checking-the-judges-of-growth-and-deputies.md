# Checking the judges of growth and deputies

A model that wrote none of this code read every change from 125ba82 to bc329196 in the audit, `tests/outside`, the fault generators, the trial's capture check and the existing tests.
It asked of each whether it is stricter than before, equal, kinder as the contract now requires, or kinder than that. The same model wrote the three fixes below, so they have had no independent check.

## Wrong verdicts, each shown by a planted breach

| Planted | The verdict was | Now |
|---|---|---|
| The air stands still for 20 s in the frame of `left_at`. No record times a deputy's takeover. | Promise 4 kept | Not shown (52ba028a) |
| An outage of 8 s, of which 2 s come after `joined_at` | Promise 4 kept | Not shown (52ba028a) |
| Four roofs are added, one every 2.5 or 3.9 s, and none is ever started. Each `apply` ended the check of the one before. | Kept, by both judges | Both fail it (d3a8f369) |
| A roof is started after 3.8 s. The judges allowed 4 s, and the contract allows 3. | Kept, by both judges | Both allow 3 s (d3a8f369) |
| An `apply` adds a guarantee, and the controller ignores it | Kept | It fails (1e095fd3) |
| An `apply` lifts a guarantee, in a correct run | `guarantee-not-met` | Kept (1e095fd3) |
| A guarantee that fits is ignored for 22 s, while a link on another branch loses 1% | Kept | **Still kept**: bug M7 |

## Still kinder than the contract

Only the first of these was planted. The others are from reading.

- **Guarantees.** A lost packet anywhere turns the clause off for the whole city, so it says nothing of a lossy night. So does one guarantee that does not fit. The outside judge has no such clause. `short_s` does show the shortfall.
- **Changes in quick succession.** Apart from new roofs, an `apply` is not checked if another follows within 3 s. The audit also stops the clock in a rescue and while nobody is reachable, so it passes bug M4, which the outside judge fails. Both allowances are older than these changes.
- **A lost air's machine.** Its tests check that video goes on, and not that it does so within 3 s. Only `benchmarks/lost_machines.py` times that.
- **The trial's test** passes with a pause of over 3 s. It also passes, and does not skip, with no video at all if its own sleeps overran, which the trial's own load can cause. It shows that nothing overlaps, and does not show promise 4.
- **The trial's capture** lies behind a second check of the sender's deadline, so it cannot see a packet that left late. It tests plans and clocks, as [its journal entry](without-the-emulator.md) says.
- The outside judge knows that an ordered `apply` was carried out only by its number of links, and does not compare gateways or `least_mbps` with `meshes/`.

## The rest

| Change | Finding |
|---|---|
| Between `joined_at` and `left_at` | Equal. Planted collisions near each end, a standstill of 4 s and an outage of 4 s all fail. |
| Links, interference and a plan's rules count from their epoch; a new mesh may give turns to relays that had none; a new roof's start is no failure | Kinder as required. A test plants a colliding link, and both judges fail it. |
| The outside judge accepts a stored `apply` while nobody is reachable | Kinder, but nothing could run it then |
| The outside judge checks the figures after an `apply` | Stricter |
| An access point's move is no unmet raise | Kinder as required |
| The search for collisions in threads; `Holdings.moved` | Equal |
| The standstills of `tests/outside/commands.py` and `test_standstill.py` | Equal: another way to stop the air, with the same limits |
| The relaunch tests in `test_machines.py` and `test_page_alone.py` | Equal, for the case that still relaunches |
| The tests of Y4, M1 and M2 lose their `xfail` | Stricter, with the same seeds. What is left of M1 has a new `xfail`. |
| `test_agreement.py` for `test_packet_bytes.py`; `test_growth.py` for the stories of `test_revisions.py` | Stricter. The test that a revision only appends went with that rule. |
| Jumps in `test_buffer.py`; `test_t25`; `test_packet_numbers.py` | Equal for the jumps that a head-end now makes |
| `test_beliefs.py`, `test_controller.py`, `test_losses.py`, `test_streams.py` | They follow new behaviour, and are as exact |
| `test_operator_alerts.py` waits up to 15 s for a settled scrape after a lost majority | Kinder in timing, with the same assertions. It tests no promise. |
| `simulation/costs.py`, `stories.py`, `random_runs.py`, `maps/` and `benchmarks/disasters.py` | Unchanged. Without `--growth` the swarm draws what it drew before. |

## Against 84ce0e3

| Code | Finding |
|---|---|
| The lag in `audit/repairs.py` | It decides which failure a loss is charged to, and no verdict. Its window grows by the delay, as required. |
| `tests/outside/figures.py` | Stricter: three more figures, with the same tolerances |
| `tests/outside/repairs.py` | Kinder as required: the window grows by the delay, and maintenance is no failure |
| `tests/outside/service.py` | Stricter on starvation and lost viewer servers. Kinder as required on bursts and drains. It also lets layers settle for the delay beyond 5 s, since `served` is dated at the viewer. The planted breaches of `test_delay.py` all fail as they should. |
