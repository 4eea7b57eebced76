# What the swarm found

The simulator and the swarm were written before the relay ran, and were its first test. I expected collisions at switches and
split leadership. In over 4,000 runs there was no collision, no falling epoch and no crash of a state machine. What it did find:

| Found | How often | Cause | Outcome |
|---|---|---|---|
| Dark for over 4.5 s *after* heavy loss ended | 3 runs in the first 1,600; 5 of 9 deep cities when aimed at | Standing queues, below | Fixed in 17abe66 and after |
| `audit` accused a relay of serving what it had not heard | 15% of runs at first, then 5%, then 1 in 2,000 | Four false alarms: a hand-over that waits for upper layers; a relay killed before it can notice a break; a keyframe held for a rise; a keyframe that overtakes an older one | Each fixed in `audit`, with a test |
| Dark until the last controller returns | 3 in 2,000 | Once most controllers have died, the store cannot tell a kept disk from an old one (store-recovery.md) | A stated limit. The swarm still draws it, and counts it apart |
| Dark for 3.1 to 3.5 s when relays, controllers and head-end all reboot at once | 4 runs, at least three with 40 ppm clocks | Store, lease, relays' boot and keyframe come one after another | Partly my model, below. Little slack |

## Standing queues

I first blamed the controller, which commits an epoch every tenth of a second while links turn poor. The plan was fine. Printing each
sender's queue along one path showed 34 packets at several hops, long after the loss had stopped. Resends had filled them to their cap of
0.35 s. Together they made every picture late, and none could drain until the one above had, because its input ran at full capacity.

Nine 50-relay cities, 4 s of 40% loss, then the outage:

| A sender's queue | Worst | Cities over 3 s |
|---|---|---|
| Drops only what exceeds the cap | over 4.5 s | 5 to 6 |
| Is emptied when it overflows | over 4.5 s | 1 |
| Is also emptied after standing for 1.5 s | 2.26 s | 0 |
| Is emptied when it would make pictures late (17abe66) | 2.93 s | 0 |

The last was kept, and then stopped resending what it had dropped (error-repair.md).

## The cost model was wrong both ways

- I guessed 1 to 2 s for a store to be founded anew, then added an election. The real store takes 0.7 to 0.9 s in all, and the model now
  takes 0.9 to 1.55 s. That, and a quicker boot of the relays, ended the whole-city failures among the first 2,000 seeds. On lantern-bay three
  such reboots were dark for 2.40, 2.68 and 3.01 s, so the promise has no slack there.
- A flat charge for a repair was too kind: a district's reboot took 390 ms of planning against the 56 charged. A job now pays for each
  row that it changes, and an improvement for the whole replan that it tries while a floor is lost.

## Rebooting everything behind cut links

Seed 52099 was dark for 3.12 s: 1.31 s until the store had a leader, 0.56 s of grace before any roster, 0.37 s of repairs as the rosters
came in, 0.52 s until the last one started, and 0.36 s for a keyframe. It was no rare case. I rebooted 96 cities of 25 to 60 relays, three in
four of them with all but one of the links round a district cut meanwhile. Each row adds to the one above:

| Change | Over 3 s | Worst |
|---|---|---|
| None | 26 | 3.81 s |
| Rosters are no witnesses of a death. They had condemned the live relays behind the cuts, for up to 1 s | 24 | 3.54 s |
| While the mesh lights up, the second's one extra keyframe waits for a repair that can still use it | 12 | 3.28 s |
| The first grace runs from the boot, but lasts until every page of seats can have been offered | 0 | 2.85 s |

Shortening the grace only for relays whose table came before their seat left 5 over: those behind the cuts get the seat first. On 96 other
cities the count fell from 19 to 0 (worst 4.36 to 2.91 s), and on 48 with 2% loss from 13 to 0. The seed now takes 2.5 s.

Large cities gain less, since their seats take longer to go round: of 16 with 300 relays, 6 are still over 3 s (9 before; worst 4.02 to 3.44 s).
Those needed another design (lifeboat.md).

## A check that could hardly fail

The contract allows 10 s from launch, and `audit` took that to excuse any outage that *ended* in the first 10 s. A swarm run
lasts about that long, so most of its faults were never held to promise 4. The outside checker had read the contract properly
all along. With the allowance kept for outages that begin before the run counts, 2,400 small cities were still clean, and 600 of
up to 400 relays had four breaches in place of three.

The larger blind spot was size. No run of up to 60 relays failed in those 2,400, while hubs, slow districts and slow reboots all
showed within the first hundred or so cities of 400 to 900.
