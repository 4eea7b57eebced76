# Borders that are two frames late

## The problem

A district cannot play a frame until its neighbours have played the one before, and the hub makes that a wait for all districts. So any shard's pause is the whole air's.
An air with no hub, whose shards talk only to their neighbours, would help most if a border's packets might come a frame later than they do. It was to replace the hub if it held real time better at no more than 3% of the rate.

## What was built

[The patch](paths/late-borders.patch) has the part that both the gain and the cost come from. With `BORDER_FRAMES=2` a packet crosses a border two frames late, leases allow a frame more for each border on a path, and a late XOR is checked against two frames of video.
With `HELD_BY_HUB=1` too, the hub of a real run begins a frame without waiting for the one that is being played. `STOPPED_SHARE=0.1` makes each shard sleep for a tenth of the time, for 10 to 30 ms at random.

It is an experiment. The hub still carries the borders, a takeover would not work, and under `HELD_BY_HUB` a contested packet in a frame's last slots is judged by the wrong frame's word.
Lines between neighbours, network namespaces and delays were not tried, since the rate had decided the matter and they could not have raised it.

## The rate

These are the first 20 s of metropolis-2k's festival, in eight districts, simulated on one-way real links. No run broke a promise or had an outage.

| Worst-served Mbps, by the weather's seed | 7701 | 7702 | 7703 | 7704 | 7705 | 7706 | 7707 | 7708 | Mean |
|---|---|---|---|---|---|---|---|---|---|
| One frame late | 3.14 | 2.72 | 3.13 | 3.06 | 3.12 | 2.50 | 3.20 | 3.20 | 3.01 |
| Two | 2.65 | 2.67 | 2.87 | 3.04 | 2.96 | 2.60 | 3.20 | 2.66 | 2.83 |

It costs 5.9%, with a standard error of 2.8%. So a cost of under 3% is not ruled out, but is unlikely. Why it costs was not traced.

## Real time

Each is one run of 24 s with real processes, unaudited, on a virtual EPYC of family 25 that ran nothing else.

| The factor in the worst 5 s | One frame late | Two |
|---|---|---|
| 2,000 relays on 16 cores | 0.975 | Not run |
| The same with shards stopped at random | 0.81 | 0.98 |
| 4,000 relays on 32 cores, with the core-seconds for which the host kept the machine waiting | 0.99 at 6, and 0.84 at 51 in an earlier build | 0.89 at 55 |

## The choice

Borders stay one frame late. Late ones do ride out stopped shards, so they are the thing to try if the air must run on machines that are often paused.
On one machine they were not needed. I had taken the hub's chain for the limit, but most of that chain was shards waiting for cores. With those at a real-time priority the last had played after 5.3 ms, against 9.4 ([where the time goes](where-the-time-went-in-0.5.0.md)).
