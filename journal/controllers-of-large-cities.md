# What a large city costs its controllers

**The problem** was [T2056](bugs/bug-T2056-many-gateways.md). With 300 gateways in 2,000 relays, five controllers took 5.8 cores for each second of air, a commit took 2 s, the store kept losing its majority, and viewers spent 54% of the time on the base layer. At 4,000 relays with two gateways, one run on a shared machine lost its leader five times for no fault, and had a base-only share of 22%.

**It was the load, and not the protocol.** The same night with 400 gateways has a base-only share of 0.25% in simulation, and no rescue.

## How it was measured

`python -m benchmarks.controller_load` keeps the reports of a simulation, and plays them to real controllers with their store and planners, each report on its gateway's own cable. That takes six cores, where the city takes over twenty. The same reports can be given to `Beliefs` alone, and the beliefs compared before and after a change.

| Each controller hears, in a second | 400 gateways, 2,000 relays | 2 gateways, 4,000 relays |
|---|---|---|
| Reports | 11,200 | 370 |
| Facts | 17,900 | 16,400 |
| Of which are new | 1,700 | 2,600 |
| Directions of links in those | 6,600 | 9,400 |
| Of which differ from the last word | 1,700 | 2,300 |

I had expected the same fact to come through many gateways. It seldom does: counting each gateway's apart added only a sixth. The repeats were the gateways' replay of all that they know, once a second. The planner does not mind 400 roots either, and a repair took 33 to 217 ms.

## Why the store suffered

etcd's traffic passes through the controller's event loop. Each report woke that loop, which handed it to the state machine's thread. That thread was then never idle, so after each system call the loop had to win the interpreter back, which takes at least 0.3 ms. A commit needs several turns of the loop at several controllers, and each turn first served every gateway that had a report waiting.

## Why the lead was lost, and the rescue ran

1. Under the emulator the controllers had the relays' priority. With a hundred relays waiting for a core, their loops stood still for 0.2 to 1.2 s.
2. A loop that had stood still found a backlog of ticks and of reports. It dated the reports by the last tick that it had played, and then played the rest. After 16 frames every gateway looked silent, and a controller that hears no gateway gives up the lead. That would be the same on real roofs, after any pause.
3. With no leader, one overdue relay is enough to call the rescue.

The probes show the standstills and the leaders that fell after them. The second step is from reading the code.

## What was changed

The machine was shared throughout. Each figure is one run, and those of `Beliefs` are CPU time on the same reports.

| Change | Its own gain |
|---|---|
| A report no longer goes through every gateway twice, or sorts 250 lags. | `Beliefs.hear` falls from 0.37 to 0.19 cores with 400 gateways. The night's figures are the same. |
| A link that is reported as before is not judged again, and the weather's median needs no sort. | From 0.19 to 0.15 there. At 4,000 relays hearing falls from 0.16 to 0.09, and judging from 0.09 to 0.07. Eleven simulated records are the same. |
| The gateways' cables are read once a frame through one `epoll`, and the thread gets their reports together (`net/polling.py`). | Not shown in CPU: a follower took 0.50 cores before, and 0.55 and 0.45 after. It is kept since the thread is now idle while the loop reads, and no report wakes a controller. |
| Reports are dated by the clock, and not by the last tick that was played. | A test shows the lost gateways without it. |
| In a crowded city the controllers, their etcd and their repairs get the air's priority. Searches do not. | Not measured alone. It needs root, as the air's does. |
| The conductor decodes only the leader's bulletins, and does less for each frame and each change of loss. | They had been 14% of its samples. |

Gateways now also report half as often and replay less, and the cables' beats no longer cost anything for each pair of gateways.

## Tried, or thought of, and dropped

| Idea | Verdict |
|---|---|
| Skip what a replayed fact says of its relay's light | It saved little once replays were rarer, and broke three tests that stand in for `Links.hear`. Undone. |
| Read the gateways only while the state machine is idle | Not built. Their beats would wait too, so a long step would look like 400 cut cables. |
| Read them through a call that keeps the interpreter | Not built. One tight loop of reads already gets it back most of the time. |
| Date a report by the gateway's frame, as the head-end does | Not built. A gateway whose clock is ahead would be missed up to 0.2 s later. |
| Translate `Beliefs` with mypyc | Not built. The profile is spread over lookups in large dictionaries, which translation does not speed up. |
| Send a planner only what has changed since its last job | Not built. Packing jobs is 4 to 6% of the leader's time. |

## Together

These are single runs of real processes on 24 cores, beside other load, with all of this release's work on gateways, relays and shards.

| | 300 gateways, at 0.5.0 | 400 gateways, seed 8011 | Target | 4,000 relays, before | After |
|---|---|---|---|---|---|
| The air's pace | 0.25 | 0.75 | 0.98 | 0.84 | 0.71 |
| Controllers' cores | 5.8 | 2.1 | | 1.6 | 1.2 |
| A commit, ms: typical and slowest 1% | 2,075, 2,293 | 58, 123 | 200 | 99, 380 | 69, 102 |
| A controller is behind by, ms: slowest 1% | | 17 | | 262 | 39 |
| The store lost its majority | Often | Never | Never | Never | Never |
| Leaders lost for no fault | | None | | 5 | None |
| Base-only share, % | 54 | 0.18 | 2 | 22 | Under 0.01 |

The air was slower than real time, which is kinder to a commit. When the reports of 400 gateways were played in real time, at twice their present rate, the slowest of a few commits took 63 and 153 ms in two runs.

## What stands in the way

| A commit with 400 gateways, ms | Typical | Slowest of 120 |
|---|---|---|
| Packing the plan | 5 | 18 |
| etcd | 12 | 48 |
| This controller's disk, beside the others' | 10 | 27 |
| The head-end, as witness | 10 | 84 |
| Telling the record | 4 | 41 |
| All | 58 | 135 |

- **The tail of a commit is the head-end's loop.** In three runs in which that stood still for 60 ms at a time, the slowest 1% took 260 to 310 ms.
- **Controllers take twice their limit of 0.6 cores** at 4,000 relays. No part of their profile is much over a tenth. The largest are the facts, the leader's review of its links in every frame, and packing jobs.
- **Planners take 1.1 to 1.4 cores**, mostly for a search that never rests. It runs at a low priority, and nothing waits for it.
- **The conductor and page take 0.4 to 0.5.** About half goes to the scenario's changes of loss and what the page makes of them.
