# The operator's page: what it may claim, and how it stays smooth

## Live promises

Four green ticks would imply an audit. The audit reads every transmission, millions a minute, and the page shares
an event loop with the conductor. So the page samples what the conductor already knows ten times a second (0.5 ms
of CPU a sample on a calm lantern-bay), and each promise says what was checked and what is left to
`audit`.

We expected sampling to drift from the audit, because a relay reports a break some time after it began. On a real
run of 100 relays with two kills and a restart, the page showed 3.516 Mbps and a 1.01 s outage, and the audit
3.516 Mbps and 1.00 s. That is one run: a break that is reported late still looks shorter on the page than it was.

## Darkness

In 0.1.0 every figure was about reachable access points, as promise 4 is. With the only gateway dead nobody was
reachable, so nothing was wrong: the page said "Live" and 4.15 Mbps. Darkness is now counted first, from what relays
serve, and reachability only supplies the reason. The label is worked out once, on the server, as the worst thing
that is true, so `/status` and the page cannot disagree.

The headline could have counted the unreachable as 0 Mbps. Then one dead roof would pin it to 0 all night and hide
everything else. It stays a figure of the reachable, says how many it leaves out, and is withheld when all are dark.

We thought that counting dark samples would do, since it had for outages. It did not: a relay needs 0.6 s or more
to be sure of a break. On old-town with real processes (a relay, the gateway, the head-end and a shard killed in
turn, one run each, on a busy machine):

| a spell starts | live, access-point seconds | audit | the head-end's death: live, audit |
|---|---|---|---|
| when it is reported | 1,389 | 1,718 | 3.86 s, 4.72 s |
| at the frame that the relay gives for it | 1,785 | 1,745 | 4.98 s, 4.86 s |

The live check of promise 4 is not backdated, because the missing time may lie before the access point became
reachable, and a false "broken" never clears.

Which failure a spell is charged to is [decided once, for the page and the report](blame.md). Darkness that no
failure caused gets a line of its own, so the lines add up to the total.

## Alerts

The rules are tested on scrapes of a real cluster, not on series written for the test, since 0.1.0's advice failed
exactly there: its metrics did not move. A shard that is killed on one machine is back in 0.1 s, between any two
scrapes, so a gauge cannot show it and a counter of unasked failures does.

## Zooming

Headless Chromium without a GPU, 1440 by 900, a wheel event on every frame, on a busy machine. Median time between
frames, and the browser's CPU time for each:

| drawing | 1,000 relays | 9,000 relays |
|---|---|---|
| Redraw, one path for each style (commit 04cabf8) | 23 ms; 40 ms of CPU | 110 ms; 155 ms |
| Redraw, one path for each line and dot | 33 ms; 49 ms | 119 ms; 176 ms |
| Slide the last drawing, and redraw 120 ms after the camera stops | 17 ms; 25 ms | 17 ms; 26 ms |

The wrong guess was that huge paths were what the rasteriser found slow: splitting them was worse. Sliding costs
the same at any size. Its price is blur and empty edges during a long gesture, so meshes of up to 300 relays are
still redrawn.

## Actions

When the run ends, the port stays up for a second more if a page is polling, so that the page can tell an end
from a lost connection.

The page polls, rather than holding a WebSocket, so there is one door to guard and no queue for a slow tab. An
action is a scenario event, so the page can do nothing that a scenario cannot, and the record replays it. A token
in the page would not have stopped DNS rebinding, since a rebound page can read it; checking `Host` does. `Origin`
is compared with its port, so the relays' viewer pages, on the same host, cannot act.

## The rules in 0.5.0

- The label says **Live** while everybody has the preferred source and nothing is down. Otherwise it says the worst thing that is true. Access points that the mesh itself gives no path are only counted beside it.
- The map shows each relay's layers, and backhaul as dashed lines. Click a relay to see its slots, or to drain it. The **+** buttons add an access point, link or roof.
- Lists say who has no picture and why, what is down, and what each failure cost.
- **Lossy links** names the links that are believed to lose 5% or more, with the slots that each costs, the viewers behind it, and what the plan that was made for it takes from the city.
- The log says what each new plan was for, and an access point's panel says what it has lost a layer to.
- **Restore all** undoes every fault, and gives each link the loss of the mesh file again. A drained roof that is off stays off.

An access point that the mesh itself gives no path fires no alert. The promises are checked live, but the audit has the last word.
