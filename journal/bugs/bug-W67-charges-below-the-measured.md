# W67: the simulator charged less than was measured

**Found by** the reading of the promises against the documents. docs/simulation.md admitted a search of 401 ms that was charged 152, and a rejoin of 5.6 s that was charged 1.

**The search** was probably the measurement's fault. Jobs were timed inside the simulator, whose garbage collector now and then walks the whole city. Of 2,227 jobs timed with the collector watched, the one outlier took 337 ms, and 315 of them were a collection.
A controller's planner is a small process of its own, so `benchmarks/planning_costs.py` now uses those.

| Of 1,565 jobs in the swarm's cities, at a load of 40 to 60 on 32 cores | Over their charge | The worst, ms | Its charge | Now |
|---|---|---|---|---|
| Repairs | 10 | 49 | 33 | 53 |
| Searches | 3 | 178 | 151 | 181 |
| Improvements | 1 | 235 | 172 | 242 |

The planner had a core to itself. With six simulations sharing its core, a search took up to 1.2 s, since searches yield to everything else. No charge covers that.

**The rejoin** was real, and is [T76](bug-T76-slow-rejoin-after-a-snapshot.md). It was charged 0.3 to 1 s. It is now 0.3 to 2.7 s, and up to 12.5 s once the model's log has 1,000 entries.

**What the higher charges broke.** One test, by another course of events: [F39](bug-F39-a-lost-word-of-return.md).

**The second rise.** Two more runs of the same 1,443 jobs, at a load of 30 to 65, had two and three over the new charges: repairs of 80, 66, 55 and 121 ms for 51, 48, 47 and 84, and a search of 199 for 110.
They were other jobs each time, which points to the shared machine. The median repair took 5 to 8 ms and is charged 43.
Since the excess did not grow with the job, the fixed part was raised to cover the worst of them: a repair from 40 to 80 ms, and a search from 90 to 180.
A machine can always be busier still, so no charge is a bound. docs/simulation.md says what is assumed, which is a core for each planner.

**Not measured again.** Large cities, renewals, and the store's writes and elections. Their charges did not fall.

**Tests.** Those named W67 in tests/store/test_simulated_store.py and tests/simulation/test_costs.py.

## Starts and detours

A relay's start now waits for those that are starting already: 0.1 s for the first, and the measured 0.9 s from the 120th on. A report goes round a cut cable only after four beats and a hop, and then takes a hop more.

**Tried first.** Reading the 1.7 s in which 300 relays were back on the air as a start, and going on from there to 2.8 s for 500. That counted the crossing of the city twice, and broke promise 4 in a city of 500 (3.63 s). One keeper with so many relays has not been timed.

**What it showed** is [W529](bug-W529-reboots-under-one-keeper.md).
