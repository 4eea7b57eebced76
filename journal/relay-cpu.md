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

## Ten cores

Pinned to 10 cores, lantern-bay's festival (cb01ea5) took 8.8 to 9.0 cores and had a factor of 0.91 and 0.87. Sampling the cores against the air's
lag showed that every lapse followed a commit: relays then wanted 8 to 14 cores, against 4.2 otherwise. A factor of 0.98 allows a lag of 0.1 s, so
the bursts had to shrink as well as the mean.

A wake that takes 90 µs when replayed in one process takes 560 among 840 processes, and its profile is flat: no function has over 11%.
The factors below are from the festival's first 25 s, and vary with how many plans a run happens to commit.

| Option | Result | Kept? |
|---|---|---|
| A listener whose order ends within its lease does not wake at the news of an epoch (1382fcd) | 600 fewer wakes in the two frames after each commit. Factors of 0.97 and 0.99, and on a slower day 0.99, 0.96 and 0.94. | Yes |
| Inlining numba's helpers (cc985f1). Each call copied every array of the radios' state. | A frame of physics fell from 2.3 to 1.1 ms, with the same record. | Yes |
| A calm sender sleeps until its radio sees trouble (211bc10) | Senders' wakes fell from 67 to 26 a frame, and relays from 4.2 to 3.1 cores. The whole festival gave 0.97, 0.998 and 0.96. | Yes |
| Searches at idle priority (1ec2ef5), alone or with the recorder niced | 0.99 and 0.99, then 0.92, 0.98 and, with a rescue, 0.61. It would also starve the search beside a crowd. | No |
| Relays at nice 5, as well (1ec2ef5) | 0.98 and 0.96 | No |
| Relays at nice 9 and searches at 19, after the calm senders | The factor did not move (0.95, 0.98, 0.98 against 0.99, 0.94, 0.97), but the encoder missed 1 or 2 pictures in 20 s, not 8 or 9. Any other program on the machine would then outrank the relays sevenfold, and the air waits for them. | No |
| Senders staggered, since a switch puts them all in one phase (1ec2ef5) | 0.94 and 0.997; with nice too, 0.98 and 0.95 | No |
| Filling the keeper's free heap and warming its bytecode before the fork, so that a relay's objects lie together | 541 µs a wake against 558, and 0.8 MB less. Switching the collector off gained nothing. Only a throwaway was built. | No |

I had expected priorities to be the cure, and scattered objects to be the cause of a cold wake. Neither showed above the noise.

The listeners' change first broke promise 1 (a reboot with other radios, seed 850022). Epochs 13 and 15 were stamped within one sleep, the radio kept only
the greater stamp, and only the lesser said when 13 starts. So two listeners sent epoch 9 in their turns. The radio now keeps a stamp that is overtaken
unread, and wakes the relay for it.

A calm sender's order is limited by its lease and by the clock's rule that 64 more hops could age the time as much. That gives about 10 frames, and raises
the worst clock bound in lantern-bay from 60 to 85 steps of 255. Trouble wakes it no sooner than the old four frames, so under loss nothing changes: no
saving, and no slower repair. A break at a sender is now dated as cautiously as at a listener. Before and after, 60 single failures in harbor-district (seed 4411) had the floor
back in a median of 0.76 and 0.73 s. Twenty reboots and blips from seed 4410000 had the same outages, and ten disasters with loss a mean of 1.10 and 1.16 s.

A pause shorter than the order used to pass unnoticed, and the relay then blamed all its links. The inbox now says that the radio has been off.

What is left is the 0.3 s after a commit, in which relays want 6 to 8 cores and the synchronised wakes leave one idle. A calm sender could sleep through the news as a
listener does, at the price of asking later for rows that a flood has missed. That is untried.

Listeners are now three fifths of the relays' time. Longer sleeps for them would overstate every outage, so that is still not built. A rescue makes most relays
senders in trouble, and needs about 15 cores.

The 600 MB that the "keeper" had gained was two dozen viewer servers, each importing its libraries after the fork. Importing them first saved 420 MB.

roofline.md sets these costs beside the limits of the machine, and has the later trials on ten cores.
