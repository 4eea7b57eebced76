# The morning report

`report` judged one record, and said nothing of when it was made or of who watched. A link that lost 20% had a row with no cost in it.

## The date

`pacing.jsonl` has only the monotonic clock. `run.json` now says when that clock was 0, and not when the count began, since a size cap moves the first counted frame and a slow air
drifts from the wall. A simulation writes no date, so the same seed still gives the same record. The files' own times would have dated older records, but a copy changes them, and a wrong date is worse than none.

## The peak

The first version summed the changes in blocks of 65,536 frames, and the audit's memory grew by 60 bytes with each line of `viewers.jsonl`, where its test allows 8. Blocks of 4,096 frames pass.

## Several records

The length of a period depends on the whole night, which is known only after the last audit. Holding every audit until then would take up to 570 MB each for lantern-bay. So each period's length divides the next,
each run is summed at its own, and the night merges them exactly.

Real viewers leave the record a frame or two before their dead relay is dark, so a plain count says that nobody sat in the dark. They are counted from 0.25 s before. Keeping their hours too
was rejected: a relay that stays dead all night would keep an audience that went home.

## What loss costs

| Option | Verdict |
|---|---|
| Charge all that an access point lacks of its ask | Rejected unbuilt. In the festival a third of raises are never granted, and those would go to whichever failure was near. |
| Charge only layers that a relay stopped serving | It misses thinning. In old-town, 20% loss on the busiest link moved the tree off it in 0.7 s, and 47 access points then lacked 0.41 Mbps for 25 s. |
| **Charge each fall in Mbps, until it is made good** | That loss costs 477 Mbit. The festival's three failures cost 5,035, 3,476 and 3,601 Mbit, with nothing left over. |

A link that is lossy from launch causes few falls and has no event, so links have a table of their own. On leipzig it shows that the 24 access points behind r94 to r101 get 0.05 Mbps, and the others 5.61.

## Speed

On two cores of a busy machine, alternately:

| Record | 0.3.0's `report` | Now, with CSV |
|---|---|---|
| A simulated lantern-bay festival, 13 million transmissions | 14.3, 12.8, 14.7 s | 16.6, 17.1, 13.3 s, in the same 575 MB |
| A made-up night of 7.5 hours in two records, with 270,000 changes of audience at 500 access points | | 23 s and 300 MB, once |

The audit is most of both.

## The rules in 0.5.0

A record holds only how many viewers were at each access point, so nobody can be identified. Scripted and real viewers count alike.
*Viewer-hours* count their time, dark or not. *Sat in the dark* adds up each access point's most viewers without a picture at once.

Several runs are ordered by their dates, and may have different meshes. Runs that overlap are refused. A record that cannot be judged, or that the size cap has deleted, is left out and named. Simulations and records older than 0.4.0 have no date, and come first.

The table of events has at most 200 rows, and keeps those that cost most. Changes of loss that cost nothing share a row.

A roof that `apply` has added is not listed as having gone dark while it waits for its first picture. That wait still counts in the dark time, and from the moment at which the roof runs, in the longest outage.

On real roofs the report gives the audience, who was dark and for how long, the releases, and the page's log with what each failure cost. It lists what it cannot judge: collisions, single packets, the limit of 3 s, and any time in which no page heard a controller.
