# After a repair: replay what was missed, or wait for a keyframe?

## The problem

With leases of 24 frames, lantern-bay's repairs started 0.44 s after a trunk failure, yet the upper layers came back after 1.3 to 2 s.
The timeline showed why. The gap was just narrow enough for relays to ask for it, so everyone below the failure waited for
packets that could not come in time, and missed the repair's keyframe as well.

A picture is missing only if it is 1 s late. So I guessed that a break of 0.44 s could be hidden altogether: the new senders would
start from the packet at which the stream broke off, and the delay would drain through the headroom.

## Both, measured

Simulated lantern-bay at 5.2 Mbps. Each run has a cut trunk link, a killed trunk relay with the leader, and a paused trunk relay,
6.1 s apart. The three runs differ in where the failures fall between keyframes.

| | Worst-served Mbps | Floor back, s | Slowest picture, ms |
|---|---|---|---|
| Skip a wide gap at once, and wait for the keyframe | 4.52, 4.68, 4.70 | 0.80 to 1.27, and 0 once | 420 to 430 |
| Replay from the new senders' radios (bb7f930) | 4.34, 4.61, 4.69 | 0 in four of nine, else 1.8 to 3.75 | 640 to 850 |

The replay was even told the exact frame of each failure, which a controller would have to estimate. One of its four successes is a
failure that cost nothing in the other arm either.

## Why the keyframe won

A keyframe already spends up to 0.3 s in queues and a listener sleeps for 0.12 s, so 0.44 s more leaves no slack, and 0.56 s (the leader
died too) is past the limit. When the replay is late, the keyframe that would end the break is stuck behind it. I did not find out why
the cut link failed twice. A replay could pay if the switch came within about 0.3 s.
