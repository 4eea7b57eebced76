# Checking the changed tests of the speed work

A second reading of every test and judge whose assertions changed between 4cc6ae3e and 74588618. The reader is a
model, and wrote none of them. It read the changes and planted no breach.

No test was loosened to hide a failure. Three checks now allow something that they did not: the first three rows.

| Where | As strict? | What could pass now |
|---|---|---|
| `outside/backhaul.py`, lagging video | Mostly stricter. A neighbour must really be heard, a newer epoch on the air ends a lag, and the limit goes by the group that lags. | The limit begins again whenever a link in that group returns, where it was absolute. Relays that keep an ended epoch going between them pass for as long as such a link flaps. |
| `outside/backhaul.py`, dead ends | Looser, rightly: a misconfigured roof runs. | A packet delivered to such a roof. Cut links and paused or killed roofs are judged as before. |
| `web/test_detours.py`, W2405 | One expectation is reversed on purpose. A dead witness used to be blamed on the way round. | A failed way round whose first roof is taken for dead is not taken back until that roof is heard again. The test now checks that it is then, and that the drain is not called safe. |
| `web/test_detours.py`, the rest | Stricter. The waiting order covers `apply`, the exit code and the guarantee. | Nothing new. No test fails a roof or head-end *above* the drain, or restarts a witness of an `apply`. |
| `controller/test_lost_orders.py`, D2403 | It was expected to fail, so it guarded nothing. It now has four cases. | The test carries the head-end's request to the leader by hand, so a fault in `_Shell._give_back` passes. No order is given before the second head-end comes. |
| The same, D2407 | Likewise, but it is another story: the test sets `old_generation` itself. | A stale file still wins where the store has no such mark. The "a backup" case requires that. `store/test_client.py` checks the mark, and nothing joins the two. |
| `audit/causes.py` | Stricter. Any rate used to explain any number of losses. | As before, loss up to about twice its rate, however long it lasts: 2.1% for 1%, 10% for 5%, 34% for 20%. A change of burst length or a larger mesh clears the score. A mesh with no link is no longer judged here. |
| `outside/roofs/judge.py`, `test_roofs.py` | Stricter. The page can no longer excuse itself. The older test now kills the controllers to earn its excuse. | As before, a false "No controller answers" within 10 s of a fault of the page, and a false "not known" while any roof or link is down. |
| `mac/shadow.py` | A little less independent. | It unpacks orders with the air's own `Repeats.restore`, so a fault there is in both. Only `air/test_repeats.py` would see it. |
| `model/test_outbox.py` | The same for a guarded drain. | The model no longer tries a drain with `--anyway`, which now has two subjects. |
| `simulation/test_growth.py` | The same assertion. | The copy is never made in the middle of a save, though a kill can be. |
| `test_open_finds.py` | Six scripts have left the list, as cured. | This file no longer runs them on real processes, so a return of those bugs must be caught by smaller tests. |

These are as strict or stricter: `head_end/test_slow_lines.py`, `mac/test_mac.py`, `maps/test_backhaul.py`,
`net/test_routes.py`, `outside/test_backhaul.py`, `released/test_format_1.py`, `standalone/test_formats.py`,
`store/test_client.py` and `web/test_waiting_orders.py`.

## From 74588618 to 2421c7c6

Three more checks allow more than they did.

| Where | As strict? | What could pass now |
|---|---|---|
| `standalone/test_real_links.py`, F2042 | Looser in the count, and stricter in the harm. It takes two or three layers on 2 Mbps, but now wants no break and under 0.3 s of queue. | A probe that leaves no tenth to spare, which is the mild end of F2562. The queue is read only at the end. F2562's own test is expected to fail by any exception, so a broken set-up would pass for the bug. |
| `head_end/test_many_gateways.py`, the lag | Looser in time. It allows slightly fewer wakes a frame. | A gateway that takes 1,800 frames to wake just after its feeds again. The limit was 800. |
| `net/test_routes.py`, many gateways | Looser in time, by the slow beats. | A way round that is found later. A new test holds a single cut to the time in which a gateway is taken for dead. |
| `controller/test_lost_orders.py`, D2407 | As strict, and it now checks the offer to a new leader too. | The greeting is given by hand. A head-end that has had no greeting offers its file at once, and that is not tested against an old leader. |

## With planted faults

Another model, which wrote none of them, read three more changes and planted faults in each. None is kinder than what it replaced, but two had no test that could fail.

| Change | Planted | Result |
|---|---|---|
| The audit reads the weather 10 s ahead (`audit/causes.py`, `weather.py`) | It never reads again | The ten tests of losses' causes all pass. |
| The same | It ignores a new event, a window before what it has read, or one after it; or it reads less than it thinks | The new tests/audit/test_weather_ahead.py catches all four. The unchanged code agrees with a plain look-up in each of 2,000 windows. |
| The simulator charges 0.34 s for a way round a slow cable (`simulation/costs.py`) | The old charge of 0.13 s; or real cables that wait one beat longer | No test named either figure. The new tests/net/test_cost_of_detours.py catches both. The real `Cables` take 7 to 11 beats, or at most 0.33 s, and 4 on an ordinary cable. Like the simulator, they send again what went down the cut. |
| The `trickle` disaster (`benchmarks/disasters.py`) | Relays take 3.5 s to start | Seed 0 breaks promise 4 with an outage of 5.33 s, and has 1.6 s without the fault. In seeds 0 to 7 it takes 5 to 9 gateways, every roof returns, the weather lasts to the end, and 7 s follow the last return. The leader never returns. |
