# Whole shows

**The problem.** Real shows last six hours, and no test ran for more than minutes. The one long benchmark replayed a calm minute to the audit (it is now `benchmarks.following_audit`). `python -m benchmarks.long_show` plays a whole rough night with a failure every minute, simulated or on real processes, and samples every role each minute.

The aims were that memory, descriptors, the store and the record stay bounded, that the whole show is judged, and that `frozen_share_p99` is under 0.5%. Every figure is of one run, on a machine of 32 cores whose load was 25 to 140.

## What they found

| Bug | Before | After |
|---|---|---|
| [The audit held all the weather](bugs/bug-Z1740-weather-filled-the-audit.md) | With 137,000 events, 468 MB after reading and 526 MB at the end | 307 and 383 MB, of which about 285 are there with few events. The report is the same, and takes 25 s either way. |
| [The follower kept its garbage](bugs/bug-Z1743-the-follower-kept-its-garbage.md) | Up to 1,554 MB and 28 descriptors in the real hour, and 756 MB in the second simulated hour | At most 555 MB and 15 descriptors in the fourth, with the fix above |
| [A simulation starved its audit](bugs/bug-Z1741-a-simulation-starved-its-audit.md) | On one core, the cap removed 115 s of 150 unchecked. | The same run is judged whole. |
| [A simulation held every plan](bugs/bug-Z1742-a-simulation-held-every-plan.md) | The command grew from 584 to 700 MB in four hours. | In 400 s of 30 relays, nothing that the simulation holds grew by over 15 kB. No long run has had this fix. |
| [Takeovers were charged to weather](bugs/bug-Z1744-a-takeover-charged-to-weather.md) | Six kills of the head-end made "nobody" dark. | One made 120 access points dark for 0.41 s, in the report and on the page. |

The known issue named only the first, and it was the smaller of the audit's two. I took the second for the first until the descriptors rose too, which no list of events could explain.

For the weather I weighed making the end of the audit a stream, which [had been turned down before](following-the-record.md) as a rewrite of every excuse. Putting the lists on disk behind the same positions left the checks as they were, so reports could be compared byte for byte.

## An hour on real processes

`python -m benchmarks.long_show real --minutes 60 --seed 2 --cap-mb 400 --out DIR` ran 24be7714 on 4 cores, before any of those fixes. It has 100 roofs that hear their neighbours, real losses, four backhaul links, and two head-ends of which the active one is killed every ten minutes.

All 60 orders were carried out. 1,200 viewers got 4.45 million pictures, none wrong, and were frozen for 0.33% of their time, unreachable time included. `frozen_share_p99` was 0.18%, and the longest outage 1.58 s. All 196 million transmissions were judged, 19 s after the end.

Promises 1 to 3 were kept. Promise 4 is **not shown**: the air averaged 0.998 of real time, but 0.74 in its worst 5 s. It was below 0.98 in about one stretch of 10 s in twenty, and most of those held a failure.

| Peak MB in each ten minutes | 1 | 2 | 3 | 4 | 5 | 6 | Descriptors, first and last |
|---|---|---|---|---|---|---|---|
| Record | 209 | 400 | 401 | 401 | 402 | 402 | |
| 100 relays | 724 | 713 | 739 | 722 | 750 | 756 | 708, 708 |
| Two head-ends | 1,759 | 1,810 | 1,811 | 1,772 | 1,760 | 1,806 | 38, 38 |
| Viewer servers | 146 | 152 | 163 | 169 | 170 | 169 | 482, 476 |
| Controllers | 296 | 296 | 301 | 302 | 294 | 301 | 299, 304 |
| etcd | 124 | 178 | 207 | 251 | 251 | 184 | 96, 97 |
| Recorder | 230 | 239 | 247 | 248 | 246 | 243 | 8, 9 |
| Command | 262 | 269 | 277 | 274 | 274 | 277 | 75, 74 |
| Audit | 671 | 944 | 876 | 1,140 | **1,554** | 1,154 | 12, 17 |

The hub, the shard and the front port were level. The store took 385 to 388 MB, nearly all of it etcd's preallocated logs. An hour cannot tell whether the relays' 4% is a slow leak.

A second run, of 8fca0280 with `--minutes 10 --relays 60 --cap-mb 60`, tried the fixes. Its audit stayed between 245 and 392 MB, and its frozen share was 0.24%. It had three cores and shared one of them with the simulation's planner and audit, so the air averaged 0.96 and fell to **0.46**. Promise 4 is not shown there either, and its viewers were frozen for **4.6%** of their time.

## Six simulated hours

`python -m benchmarks.long_show simulated --minutes 360 --seed 3 --cap-mb 600 --out DIR` has 100 relays on masts, on links with a sixth of the real losses. It ran 24be7714, at 2.2 to 4.3 times real time on one core.

I chose that night for its speed. Seed 1, lamp posts with real losses, sends nine times as much and would not have ended in time. I raised the audit's priority by hand, as Z1741's fix now does. After 2.5 simulated hours I killed the audit, so that one with the fixes of Z1740 and Z1743 took its place.

After 4.3 hours no promise was broken, and `frozen_share_p99` was 0.43%.

| Peak in each hour | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Record, MB | 369 | 602 | 600 | 601 | 601 | 600 |
| Command, MB | 584 | 622 | 646 | 700 | 713 | 852 |
| Planner, MB | 324 | 336 | 347 | 358 | 369 | 382 |
| Audit, MB | 606 | 756 | 702 | 555 | 540 | 616 |
| Audit, descriptors | 11 | 14 | 15 | 15 | 15 | 16 |

**At the end** all six hours were judged, 44 s after the last event, and every promise was kept. `frozen_share_p99` was 0.43%, and the longest outage 1.59 s. The command's memory grew by Z1742, whose fix no long run has had. The planner's grew by 12 MB an hour, which was not traced.

## Where the frozen time goes

In those 4.3 hours, all of it was the wait for a picture once a relay could be reached again. None of it was a wait for a repair.

| It came back after | Share of frozen time | Mean wait, s |
|---|---|---|
| A link that lost too much | 51% | 0.87 |
| Being cut off | 43% | 0.88 |
| Its own restart | 7% | 0.95 |

So the share is about 0.9 s for each time that an access point is cut off, whatever the outage's length. The worst were cut off about 17 times an hour. With a failure every 11 s, two minutes of the same city had 6.2%.

## Installed

Each of these ran old-town's festival on real processes, in a fresh environment outside the checkout. In each, 24 pages and files that they name were fetched, and none was missing. The wheel holds every file of `src`.

| From | Cores | Real-time factor |
|---|---|---|
| A wheel of 8e4a5248, Python 3.11 | 4 | 0.925 |
| A git URL at 33ad9e99, Python 3.13 | 4 | 0.995 |
| A wheel of 2f783baa | 3 | **0.48** beside the simulation's audit, and then **0.76**, 0.975 and 0.92 without it |

None broke a promise, but the two slow runs could not show promise 4. Between the last three, 24be7714 had 0.965 and 0.975 on the same cores. So few runs on a busy machine cannot tell whether the release is slower. `make demo` worked from a fresh clone, at 0.996.

## What still grows

- The audit keeps each failure, each dark spell and about four moments a second of weather for blame. Its last pass took 75 MB and 25 s after 4.3 hours.
- A size cap never removes a change of loss from `events.jsonl`. Only a scenario makes them in numbers, and a generated one has at most two million events.
- A simulation holds its whole scenario from the start.
