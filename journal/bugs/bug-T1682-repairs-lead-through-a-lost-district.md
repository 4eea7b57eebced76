# T1682: repairs lead through a lost district of a large, lossy city (open)

**Found by** [4,000 relays on 22 machines](../four-thousand-on-many-machines.md). A machine was lost with the 250 relays of a district that carried a trunk. Then 33 relays beyond it starved for up to 3.55 s, which breaks promise 4.

**Trace.** Times count from the loss. `python -m benchmarks.starved RECORD` prints most of it.

| Time, s | What happened |
|---|---|
| -0.55 | The worst starvation is dated from here, since the audit counts from the last whole picture before a break. |
| 0.34 to 1.29 | Six repairs are committed. Each presumes at most seven more relays dead, all on the district's rim. Nobody can report the inside, so the planner takes it to be alive, and keeps the trunk there or moves it to other dead relays. |
| 1.76 | The first plan with a live path to the worst relay is committed. |
| 2.33 | It is on the air, after the lease of the plan before it. |
| 2.92 | That relay has pictures again. |

No rescue was called. At most 87 relays were known to be dark, which is far from the tenth of the city that it is for.

**In simulation.** metropolis-4k with the weather of seed 7702, and a `pause` of district 5 at 2 s, starved one relay for 3.08 s in a build just after 4ad75418. There too two repairs led through the dead. The rescue was called, and was on the air only after 2.71 s.
At bac62439 the same scenario has 2.25 s. That is one run, and nothing between the two was aimed at this, so I do not count it as mended.

**Test.** `test_t1682_...` in tests/simulation/test_testers_cases.py is an expected failure that shows the cause in a town of 200: repairs feed living relays from dead ones. No test shows the breach. `benchmarks/disasters.py district` pauses a district of a generated town of 2,000 relays. Seeds 101 to 121, played for 4.5 s after the loss, starved for a median of 2.1 s and at most 2.97, so none breaks the promise.
A city of 4,000 takes about four core-minutes for each seed, and generated ones were not searched.

**Partly fixed.** When several neighbouring relays die together, those behind them that have said nothing since now count as `unheard`, and no plan leans on them ([the inside of a dead district](../missing-relays.md)). The test still fails: the first repair may come before four are known to be dead, a dead relay on the rim may still seem heard, and a patch's rows name parents that may be dead.

**The wait for the planner is cured too**: [a patch overtakes a slow repair](../a-patch-overtakes-a-repair.md). Five districts of metropolis-4k with 72 gateways then kept the promise in simulation, but one by only 0.14 s.
There the patch's true way in was a sender of one slot. It bought that no second slot, probably because a wider way seemed to lead through dead relays that were not yet in doubt. The sender spent half a second on its listener's backlog, and passed on nothing new.
Not tried: a sender with no slot to spare could leave a long backlog until last.
