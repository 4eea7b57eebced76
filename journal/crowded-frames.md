# Lighting up where the frame is crowded

## The problem

In swarm seed 85072 (378 relays, 60 slots, a base layer of one slot) base packets reached every relay 1.9 s after a reboot,
but the last picture came 1.5 s later. Printing each relay's newest seq, holes, queue and picture age showed why.

- A relay that had just joined heard an old packet and then a newer one, took the gap for losses, and fetched it.
- Its parent sent those repairs ahead of video, and its own radio queued them for relays beyond.
- The head-end fills up to 11 of 12 slots, so one slot drains such a queue at about a packet in ten frames. One sender
  held 19 packets, and still had 11 more than a second later. A few of these in a row made pictures 0.8 s old.
- At that age a sender sheds its whole queue. That broke the keyframe, opened a gap of 35 packets beyond, and began it again.

None of the fetched packets could ever be shown, because they came before a keyframe.

## Options

| Option | Verdict |
|---|---|
| A dark relay sends nothing until it serves | Not built. It would light one hop for each keyframe. |
| A dark relay empties its queue | Not built. An order acts two frames late, so it could drop the start of the keyframe. |
| The order names the first base seq worth sending | Kept. A dark relay moves it up to the first keyframe that it holds, even behind holes, and gives up the holes before that. |

While it has no keyframe, a dark relay still asks for a few holes, since on a lossy link one of them may begin the keyframe.

On a lossy path it can still give up the start of a keyframe (seen twice in swarm 610334). A variant that gave up only
unbroken gaps, and kept all scattered holes, looked right but gained nothing: 610334 went from 3.72 to 3.66 s and reboot 20020 r from
3.42 to 3.22, while mass 20066 r went from 3.64 to 4.12 and lossy swarm 320003 from 2.47 to 2.74. It was not kept.

## Results

Longest outage in seconds, one simulated run each. The `r` cases of `benchmarks/disasters.py` draw a random radio.

| Case | Before | After |
|---|---|---|
| swarm 85072, the reboot | 3.42 | 2.51 |
| mass 20024 r | 7.24 | 4.72 |
| mass 20066 r | 4.50 | 3.64 |
| blip 20056 r | 3.68 | 3.28 |
| reboot 20014 r | 3.33 | 3.33 |
| reboot 20020 r | 4.45 | 3.42 |
| mass 20013 | 1.45 | 1.39 |
| mass 40010 | 2.18 | 1.96 |

The cost shows under sudden heavy loss. One and a half seconds into 30% loss in a town of 120, the relays with video numbered 92,
101, 112 and 112 in four runs, against 106, 107, 112 and 112 before. Half a second later they were 113 to 118, against 116 to 120.

## What is left

The five `r` cases still break promise 4. All have 900 relays and 60 slots. A base layer of two slots for every relay would need
96 to 132 slots, so a fallback lights only about half of them. In the mass failures a dark pocket then waits behind a listener
until reports have come and a repair has made that listener a sender, at about 0.6 s a round. Meanwhile it hears stamps in control
turns, so it looks as if it lacked only the slot table. In the reboots the time must also cross 39 hops and a detour.

`plan` and `run` warn of all five meshes beforehand. The estimate was 3.7 s for the mesh that took 4.72 s, so it is no upper bound.

Three more cases, all with frames of 20 ms, break the promise for other reasons.

| Case | Outage | Cause |
|---|---|---|
| reboot 600014 r | 3.98 s | Relays paused during the reboot. The fallback changed 878 rows, and started about 0.9 s after its commit, since the head-end waits a frame for each chunk and then a lease. |
| mass 600002 r | 3.14 s | A second failure followed the first. Leases were up to 0.94 s, and pictures were 0.8 s old along a long detour of one-slot senders. |
| swarm 610334 | 3.72 s | At 10% loss the repairs along some 18 hops made pictures almost a second old, and the fallback began 2.3 s after the loss. |

Not tried: leaving out the fallback's extra base slot for senders of several layers. Their rows are the longest, so its table would be much shorter.

Mass 600004 r (900 relays, slots of 290 bytes, 4.98 s) is not understood to the end, and no warning covers it. After a quarter of the relays
paused, three fallbacks followed within 1.1 s. Four relays that were watched in the dark district heard the newest stamps through control turns, but held a table
three epochs old for more than a second after the last fallback had started. One of them had the whole table 0.2 s after a sender reached it.
The guess, untested, is that the front moves at a hop for each control turn, because a sender is given its row only once it has been heard in its turn.
