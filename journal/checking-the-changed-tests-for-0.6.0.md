# Checking the changed tests for 0.6.0

A model that wrote none of them read every change to an existing test, judge or benchmark from 44872c2e to 42ae99d8. Each should be as strict as before.
Its own changes to the judges, in [W2036](bugs/bug-W2036-judges-that-passed-a-breach.md) and below, still need another reader. Tests in new files were read only where they succeed an old one.

## Kinder, and mended

| Change | What it let pass | Now |
|---|---|---|
| The outside checker's `one-plan-on-the-air` leaves backhaul to the new `backhaul-plan-is-confirmed` (977a1f64) | Any packet from a relay that lagged counted as a word, so two such relays excused each other for ever | Planted: that clause missed it, and now catches it. A lag ends once a stamp could have passed every relay. |
| W31's backup went from `all_kept` to `ok` (W2023) | A doubt of any other cause | Each verdict is named |
| "A link is down, but not for ever" was turned round, since a deaf end's word now stands | Planted: a word that never gives way passed all 40 tests of that file | A test of an end that is cut off fails it |
| Four tests of the page wait 2.5 s for darkness, where they waited 1 to 2 s | A page that called those roofs lit meanwhile | At the old times they must be dark or not known |
| W1585: a cut of 4 s counts 2 s as dark, and counted 3 | The other second could vanish | Dark and not known together must reach 3 s |

## Kinder by design, and left so

- On backhaul, video of an old epoch may go on after a switch, which the outside checker used to forbid outright. The contract lets a relay lag that has missed a switch, and `switch-together` still binds backhaul in calm. [W2551](bugs/bug-W2551-lagging-backhaul-passed.md) has since tightened the new bound.
- The roofs' judge takes "not known" for a dark roof while no controller answers, and for 3 s after. A page with no word cannot know more. Planted: one that says nothing then, and one that says "not known" for longer. Both are caught, and [W2552](bugs/bug-W2552-the-page-excused-itself.md) has two that were not.
- Beside the emulator, the page names darkness up to 1.5 s later than it did, and no longer takes layers from the plan.
- Two tests of test_spells.py went with the inference that they tested, and have since been given successors in test_tallies.py: a thin line's layers (W1780), and a second break straight after a first (K1723). Roofs' accounts now give both. While such a roof is silent the page says "not known" for the delay.

## As strict as before

| Change | How it was checked |
|---|---|
| "kept" became "unchecked" under a size cap | Read. `verdict_on` gives that word only if the cap is the report's sole doubt, and "broken" and "not shown" are still told from it. |
| The roofs' judge reads two new answers of `drain` | A test now shows that one which is taken back must not hold after its answer, and that one which another order ended had held. |
| The rest of test_spells.py, now in test_tallies.py and test_accounts.py | Read side by side. The cases and limits are the same, and two expected failures now pass. |
| The notices' count, and W1582's full queue | Read. They go by the relays' word and the head-end's answer, and assert more. |
| The socket's test left test_over_ip.py | Its assertions are in test_backhaul_socket.py. |
| Formats 1 and 2 became 2 and 3 in the tests, the roofs' stories and the upgrade benchmark | Read. Each still crosses to a format that the old program cannot read. |
| The switch model, and the released files of 0.5.0 | Read. They only gained cases. |
| Stand-ins and set-up: the control room, the staged run, the IP street, the radio's shadow, site files with a plan key, `Issuing`, `Turnover`, `FrozenSources`, the page's orders and `restart` | Read. No assertion was dropped or widened. |

The fault generators and the simulator's costs are unchanged. The roofs' stories were not run on real processes.

## The changes that came with the standby's copy

A model that wrote none of these read them. It planted no faults.

| Change | Finding |
|---|---|
| The audit credits a former gateway with its cable's packets (W2802) | Only with those that existed when it lost the cable, as the check of gateways already allows. |
| The audit lets a relay that is starting again miss a switch (W2705) | Kinder, and with no limit of time: it holds until the relay serves a layer. The contract lets a relay lag after a failure, and the outage is still judged. |
| The simulator's charge for a patch | It is above the 0.23 to 0.38 s that were measured. But two fifths of F2055's simulated gain come from charging less than for a repair, and no real run has confirmed it. |
| E2067's test | It is weaker than the expected failure that it replaces, by a later edition of the standard. No code changed. |
| test_reach_of_time.py, test_priority.py, test_slow_dead_ends.py, test_f24 and the early takeover's | As strict or stricter. The last two changed only their set-up. |

The changed tests of take-backs, the outbox, lost orders and rollouts have not been read.

The scripts of bugs that earlier releases fixed were run at 22255dbe: 215 of 221 passed, and none showed its bug. Three of the rest could not judge 0.5.0 either, and two lacked cores. T19's puts two machines into one network namespace, where 0.5.0 also finds its port taken. A copy that gives each its own passes.
