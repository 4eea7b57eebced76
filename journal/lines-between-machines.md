# Lines between machines that lose packets

## The problem

Every shard waits while one waits for a lost packet. Two TCP connections that carried the same (crowds.md) were enough
between network namespaces with large packets. On 19 real machines, 10 ms apart, with packets of 1,500 bytes, 1% loss and 5 ms of
jitter, lantern-bay ran at 0.79 on average and 0.74 over the worst 5 s. A frame's batch is 17 KB on average and 40 KB at the 95th
percentile, so a connection lost a packet in one frame out of nine, and the hub sent 350 Mbps.

## Options

All rows are that city and those conditions. The hosts' speed varied from run to run, by enough to hide small gains.

| Design | Result |
|---|---|
| One connection with everything, and datagrams with XOR parity beside it; batches deflated to 9.5 KB | Real time on average. With 40,000 viewers the whole city went dark for 4.1 s, with no event on record. |
| The same on the cables too (16dc682) | Dark again, for 2.1 s. |
| An overtaken message is asked for again by datagram (9a486fe) | Dark again, for 2.3 s. |
| The connection carries only word of a long message, under credit (1389944, kept) | No such outage since. The hub sends 100 to 120 Mbps. |
| The air allows the head-end four frames of lag, not three (4629c8a, kept) | The air had waited 250 ms a second for it. The factor under loss went from under 0.95 to 0.98, but the air's machine was replaced between the two runs. |

**What I had not expected:** I took TCP for a slow but sure way. At 1% loss it fell up to 0.8 s behind the head-end's feed. Its buffer
then filled, and my rule against swamping a thin link stopped the datagrams too. The gateway had no stamps, every lease ran out, and senders came
back at only 60 relays in 20 frames. I blamed first the cable's lack of datagrams and then the parity, and each cure only made it rarer.
I did not find why TCP stalled for so long.

Credit is what makes the kept design safe where UDP is blocked, and toward a stopped process: with no datagram heard, the connection
carries everything again. A Reed-Solomon code was not tried, since a failed parity costs only one round trip.

## The slowest shard

With no loss, 40,000 arrivals gave 0.92 to 0.96. The slowest machine's shard used 7.5 ms of each frame on one thread, 4.6 of them for physics.

| Change | Result |
|---|---|
| Viewer servers as `SCHED_IDLE`, or relays as `SCHED_OTHER`, switched every 6 s | A round of relays was up to a fifth shorter on the busiest machines. Not kept: idle servers would starve on a small machine. These were scratch trials. |
| Physics on a thread of its own (4c49ae4), switched every 4 s | The air waited 394 ms a second with it, and 373 without. Removed. |
| A watched listener sleeps for 16 frames, not 8, switched every 8 s | The air waited 317 ms a second, against 450. Kept, for up to 80 ms more delay. |
| Physics twice as fast (cc985f1) | With the row above, 0.99. |

One machine whose host gave half a core to others still held the whole air to 0.96 for a minute. The air cannot leave a slow machine behind.

## How soon a machine is given up

The air stands still until then, and 0.47 s gave a factor of 0.91, next to the 0.9 at which promise 4 is not shown. Healthy machines were
silent for 0.15 to 0.25 s about once in two minutes, and none for longer. So the limit is 0.3 s, and beats go as datagrams too.
A launcher on the conductor's own machine keeps 0.45 s, since there it is only short of CPU.

## Radio loss fills the hub's link

With 12 shards and 40,000 viewers, loss on every radio link took the air to 0.68, 0.44 and 0.34 of real time at 2, 5 and 10%. The hub sent
every repair to every shard, video does not deflate, and its link was full at 900 Mbps. These are the bytes for one shard in a simulated frame:

| Design | No loss | 2% | 10% |
|---|---|---|---|
| The whole batch, deflated | 8 kB | 77 kB | 229 kB |
| Coded packets only for the shards of the sender's neighbours | 8 kB | 40 kB | 123 kB |
| That, and a plain packet's bytes only the first time (kept, 683d8f5) | 8 kB | 20 kB | 36 kB |

I had thought that coded packets were nearly all of it. Half was plain packets, which each relay that decodes or resends one hands to its
radio again. They are known by their bytes and not their numbers, so a relay that sent wrong bytes would still be heard to. The hub's time for
a frame at 10% also fell, from 4.7 to 1.3 ms. On the machines it now sends 300 to 410 Mbps, and the factors are 0.93, 0.78 and 0.69.
That is still a miss. The slower relay machines were then using 3.3 of their 4 cores.
