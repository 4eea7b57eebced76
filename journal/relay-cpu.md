# What a relay costs, and how to wake it less

## The problem

900 Python processes at 100 frames a second have 130 µs each on 12 cores, the kernel and the air included.

## Steps

1. **Relays with no stream slots sleep** until their turn, and take a batch. That left about 450 wakes a frame.
2. **The radio hands over runs** of consecutive payloads, and one record for each neighbour, instead of packets.
   Pictures are reassembled every third frame. With numba's reference counting switched off in the air's loops
   (it was two thirds of their time), one simulated frame of lantern-bay went from 84 to 40 ms, on a loaded machine.
3. **Standing orders.** A step that took 64 µs when replayed in one process took 250 µs in its own, because every
   wake starts with cold caches. Pinning, batch scheduling and huge pages gained 0 to 25%. So the number of wakes
   had to fall, not the work in each.

## Standing orders without slower control

If every sender slept for four frames at random, stamps and alerts would take 2.5 frames a hop, and the lease, which
is also the time of every repair, would nearly double. Instead the gateways send a pulse every four frames, and a
sender at depth *d* wakes in frames congruent to *d*. News rides the pulse at one hop a frame. A note addressed to a
sleeping sender wakes it, and a sender that wakes to no new pulse stays awake until one comes.

I first meant to wake a sender whenever it held a packet for the next frame. Two thirds of senders do in every frame,
since upper layers wrap, so that would have saved little. The radio therefore carries a payload over a frame boundary
while the order stands. The relay still receives every byte, and hands back whatever is waiting when it wakes.

Lantern-bay's festival with real processes, three alternating runs each on a quiet 32-core machine:

| Commit | Wakes a frame | Cores, all | Cores, relays | Real-time factor |
|---|---|---|---|---|
| a43186a, "First end-to-end version" (steps 1 and 2) | 383 | 16.5, 16.8, 17.0 | 10.1 to 10.4 | 0.997 to 0.998 |
| a05e044, standing orders | 172 | 11.5, 12.1, 12.2 | 6.0 to 6.5 | 0.999 |

Wakes were counted in the simulator with no churn.

At first every note woke its addressee, so load followed the traffic: asks and resend requests added wakes just when
the machine could least afford them. Letting those two wait for the next pulse took a simulated frame of lantern-bay
from 193 wakes to 177 under churn, and from 250 to 190 under 1% loss. The slowest picture under loss went from 380
to 420 ms.

## Why relays woke

Timing the parts of a wake in the real run showed that its cost is nearly fixed: a relay with eight frames to take spent 360 µs,
and one with four 340. So I counted each wake by its cause in the simulator. In a steady lantern-bay 156 a frame are needed.

| Cause | Extra wakes | Cure |
|---|---|---|
| A turn carried the pulse by a short cut. Senders beyond it were ahead of the wave, and stayed awake for a newer pulse. | 8 to 40 a frame, for good | A sender takes a pulse from a turn only when adrift, and as one frame newer than its own. |
| Each neighbour's echo of a table chunk woke a sender again. | About 1,700 an epoch, now 500 | The radio delivers an echo without waking. |
| No order could stand until the clock's rate was known to 1.6 ppm. | About 9,000 in the first counted second | A repeated beacon's bound grows by 6 steps, not 1. The wave carries fresh beacons, so this does not add up along a path. |

My first cure for short cuts told a turn from a stream slot by the beacon's promise to keep sending. That promise ends with the
lease, so every switch of epoch broke the wave and cost 1,200 wakes. The beacon now has a bit for it.

Cutting runs into payloads was about 15% of a relay's time, mostly in `malloc`. Runs now stay whole unless a packet is missing or
must be sent. That also removed a cache of up to 256 `Struct`s in each relay, the likely cause of most of the creep in memory: over
the same ten minutes of a 300-relay festival, a relay's private memory grew by 470 kB before and 210 kB after. In the last five it
grew by 11 kB a minute against 29. The rest has not been traced.

Not built: letting the radio repeat a turn, so that relays without slots wake half as often. It would save a fifth of the wakes,
but date breaks up to 8 frames earlier, and do nothing for the bursts.
