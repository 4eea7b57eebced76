# An audit that follows the record

**The problem.** The audit began when a run ended. It took 47 s after a minute of 900 lossy relays and 194 s after one of 4,000, and `report` then did it all again. Under a size cap, only the last air was ever checked.

## The options

| Option | Why not, or why |
|---|---|
| Make every check a stream | Excuses, blame and figures look minutes ahead and behind. It meant rewriting all of them with the same strictness, for the cheaper part of the work. Not built. |
| Audit overlapping pieces, and add up the reports | An outage without a majority can span any number of pieces, and the overlap doubles the cost of a one-minute run. Not built. |
| Pickle the follower's state into the record | A record is somebody else's file, so it may hold only data. The state is also 300 MB at 4,000 relays. Not built. |
| **Stream the air, and judge the rest at the end** | The air is what grows with the city and what the cap removes. What is left of it is small: when each relay could play each layer. |

## How it works

The check of the air used to need `History`, which needed a first reading of the air for bursts. Now it needs only the logs (`Evidence`). The two clauses that depend on who was reachable, late switches and late drains, set their rows aside to be judged later.

Rows can come late, so any horizon is a guess. I did not try to prove a margin. Each round lists all that the air so far was checked against, and begins anew if the list has changed. The margin then decides only how often that happens. An `apply` that adds roofs always causes it.

A comparison on swarm seeds found the one thing that the list lacked. A simulation writes its delay into `run.json` after the first save, and the events that had been read kept the old one. The verdict was right, and two figures were wrong. All of `run.json` now counts unless it is named as news.

Under a cap, the findings and the plans go into the record in chapters. A new follower plays the last 30 s of the chapters again to learn what relays held, and a later `audit` plays all the air that is left. At first both dropped what they found there, which [was wrong](bugs/bug-1280-chapters-stood-for-air-on-record.md). Frames that the cap forgets altogether are judged beforehand, and only their breaches are kept.

The follower is told the folder and the end, and nothing else. A small process waits until there are 2 MB of transmissions, so short runs pay nothing for it.

## Figures

All are from a shared machine whose load was about 100 on 32 cores, and are single runs.

| Case | Result |
|---|---|
| `python -m benchmarks.following_audit`: six hours of 100 relays, under a cap of 1,000 MB | All 687 million transmissions were checked in 405 core-seconds, and the collision of the second minute was reported. The record kept the last 34 minutes of air. |
| Its peak memory, hour by hour | 491 MB at first, and then 623, 645, 686, 711, 739 and 739 |
| Its wait after the end | 12.7 s. `audit` then gave the same report in 59 s. |
| 49.6 s of 4,000 lossy relays, on one core | 12 s for the logs and 41 s for the air, which a follower does during the show. It leaves 12 s for the end. |
| 63.5 s of 900 | 2.7 s is left for the end, before the figures were compiled. |
| `report` on that record | 15 s, of which half is the page and half is reading the logs and rebuilding the timelines. The speed spike had 58 s. |

The benchmark's show has viewers and standing loss, but no faults or changes of loss.

## What is left

- Reachability, blame and the figures are worked out at the end, so the last wait grows with the faults and the access points.
- Each failure stays in memory, with its line in the report. Changes of loss [are now on disk](long-shows.md).
- A follower that falls behind the cap cannot judge what has gone. Holding the cap back would break the cap's promise, and holding the air back would break the viewers'.

## The rules in 0.5.0

`run` and `simulate` start the audit beside the show, as the process `lc audit`. It reads only the record's files, a few seconds behind their writers and with CPU that nothing else wants, unless it follows a capped simulation.
The verdict therefore comes soon after the end, and is the same as that of `lanterncast audit` on the finished record. If it or its small parent of the same name is killed, another takes its place, and if none has finished, the command audits the record itself.

Under a size cap it leaves what it has found in `whole/audit-*`, before the cap removes the air. A later `audit` checks the air that is left, and takes the rest from those files.
If it falls behind by all the air that the cap holds, `whole` is false and `air_checked_from_frame` says so. Once the cap forgets old frames altogether, the figures begin later, but the breaches of those frames still count.

`report` checks nothing again in a large or capped record that has not changed since its audit. The audit's memory grows with the number of failures, and slowly with scripted weather.
