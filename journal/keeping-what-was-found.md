# Keeping what was found

**Problem.** Rough nights got 0.60 to 0.98 of hindsight, and their slowest raises took up to 30 s. The guess was that a repair every second voids each search, so that a thinned ladder stays thin.

**The guess was mostly wrong.** I set the running plan beside a fresh one *for the leader's own beliefs*, every 5 s of nights 3, 6 and 12. They were within a slot of each other except in the second or two after a large change.
On masts the gap to hindsight lay elsewhere: in [masts that shed](pricing-an-audience.md), and in losses that were still believed 10 to 25 s after a jammer had stopped. On lamp posts it was the rescue.
The ladder of one slot a layer comes when a mast is lost, and twenty roofs must relay for its district. Fresh plans are then nearly as thin. It was right for omnis, where few ask for much and the plan fits only them.

*Dry* runs replay a night's recorded beliefs through the real policy, jobs and costs, with no radio. They take a sixth of the CPU, and show only what planning loses.

## What changed

- A search and an improvement run side by side. They took turns, and two fifths of the time went to improvements that found nothing.
- A result is committed if only links that it does not use have failed since.
- A single failure no longer discards the find. Any repair that the dark do not wait for sets out from it too, and takes it if it spares those who are to be spared.
- Two starts are compared by their lowest rate, leaving out the few who may just have raised, and only then by their sum. The sum alone refused a find that took layers above the floor.
- A raise begins an improvement at once, and a repair serves waiting raises that cost nobody anything.
- The styles go round whatever the links do. In a city of 2,000 the last three had hardly run.

Dry, one run each, with the old price of loss:

| Night | Worst-served, Mbps | A raise's wait at p99, s | Plans | Planner's CPU, s |
|---|---|---|---|---|
| Rough 2, omnis | 5.28 to 5.49 | 6.0 to 4.5 | 97 to 116 | 21 to 24 |
| Rough 3, masts | 4.24 to 4.24 | 6.4 to 4.9 | 49 to 53 | 13 to 16 |
| Rough 6, masts | 2.80 to 2.76 | 14.7 to 13.7 | 79 to 76 | 24 to 37 |
| Rough 9, masts | 4.37 to 4.35 | 6.4 to 6.4 | 38 to 38 | 13 to 15 |
| lantern-bay, storm | 5.03 to 5.01 | | 33 to 37 | 14 to 17 |
| lantern-bay, fair links | 4.83 to 4.80 | 6.1 to 5.4 | 37 to 39 | 19 to 26 |

That variant also had the long searches below. The parts were not measured one by one, since a dry night moves by 0.05 with its seed alone.

A raise that a plan can serve reaches its viewer 2.6 s after the commit, nearly all of it the delay. The waits of 10 s and more are of another kind: a raise above the floor is refused, and is granted much later
when a failure or its end frees slots. Only refusing it for good would shorten those.

## What lost

**Long searches in place of the lead** (`paths/long-searches.patch`). In the storm twelve short searches missed a rung that one search found after 28 steps, twice. But over three seeds, dry, styles of 60 steps with no lead gave 4.98 Mbps,
styles of 20 with none 4.95, and the lead 4.98. A long search keeps the answer to the next failure waiting for seconds in a large city, so the lead stays.

**More search for the next rung.** With 150 steps, lantern-bay's 14th slot, its 13th on fair links, its 8th on real ones and metropolis-2k's 9th all get down to no overfilled crowd or a few. The colouring then leaves 20 to 190 senders short.

**A fresh plan as a style.** After 37 repairs that left a low rate it beat the windows in 2, and was worse in 14. It cost up to five times as much.

**Standbys before the ladder.** A repair thins all the way before it takes a standby. Taking standbys after the first slot changed the lowest rate in 2 of 93 repairs. Taking them and the layers above the floor before any slot gained 0.1 Mbps for a second, at up to 75% more rows and with fewer standbys.
