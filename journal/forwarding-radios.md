# Control that radios forward

## The problem

In 0.1.0 a stamp, an alert or a row of the slot table moved one hop a frame, because each relay's process had to wake and
send it on. On lantern-bay a stamp took 280 ms to cross while the base layer took 25 ms, so the lease was 55 to 60 frames and
every repair waited it out. The contract then gave each process a frame to think, which would have doubled all of that.

## Options

| Option | Built? | Why |
|---|---|---|
| Radios forward stamps, rows and facts, as they already did video | Yes | It shortens every kind of change, and leaves the safety argument alone: `leases.py` did not change. |
| Sticky base slots without leases, and a pool that repairs add from | No | It speeds up only repairs that need no slot of a live neighbour. Plans that fill 13 slots a sender have almost none of those, and upper layers would still wait for a lease. |
| A radio that extends its own order when a stamp comes | No | It saves 4 frames of lease, and puts the rule that prevents collisions in two places. |

## What was built

A radio holds queues, and the relay's order only says which slots it has and what to add. Three things followed that I had not
planned on.

- The pulse, its depth field, the short cuts and the per-slot transmitter all went. The way to a gateway is the neighbour that
  is first with new stamps.
- The slot table became one object with one form of chunk (`messages/tables.py`). Seats, offers of whole tables, checkpoints and the two
  forms of snapshot went. It is about 5 kB for 900 relays, uncompressed, so a sender of 12 slots passes it on in one frame.
- A reboot needs no special plan. Lantern-bay's 900 relays all had the table and the time 65 frames after the gateway first spoke.

| lantern-bay, simulated | 0.1.0, no frame to think | Now |
|---|---|---|
| Lease | 55 to 60 frames | 24 |
| From a trunk failure to its commit | | 17 to 21 frames; 33 when the leader dies too |
| From the failure to the switch | | 40 to 44; 56 |

One frame of physics for the whole city takes 1.2 ms in a replica that owns no relay, and 1.6 ms in one that owns 128.

## What went wrong on the way

- **A first-in, first-out video queue.** A relay that hears a slow path and a quick one at once interleaved them. Its listeners saw
  holes, asked for packets that were still in its queue, and doubled the backlog. After a boot, 209 base layers were broken off in
  the first 2.4 s. With the queue in order of seq, repairs dropped while the packet still waits, and the table sent before video, 2 were.
- **Tables in the base slot.** The base has one slot and 16% headroom, so each chunk that displaces it costs six frames to win back.
  Notes now take the base slot only in a relay that has no other.
- **A coarse bound on the clock's rate.** Rounded up in steps of 4%, it grew by a factor at every hop. It now has 256 steps to a doubling.
- **Repeats that radios took for copies.** A fact's repeat keeps its first frame, so it needs a counter to get past the duplicate filter.
- **A shorter wait for a restarted head-end.** The first rule let it fall as soon as an epoch had started. That epoch's first stamps
  still reach as far as the old lease, so the head-end now reports an epoch only once its own lease covers every stamp. I found this
  by reading, not from a run.

## Clocks that nobody vouches for

Parts of 75 ppm believed to be 40 collided 716 times. A larger assumed tolerance only moves that cliff, and at 100 ppm time crosses
one hop at a time. So a relay now assumes nothing, and is silent until it has measured its rate. Every header carries the sender's bare
oscillator, and a dozen packets in one frame already give a usable slope. Chains of 25 and 45 hops stay within the guard at 900 and 1,000 ppm.

That made a reboot of a deep mesh slow at first: 60 hops in a chain took 3.7 s, and 80 never lit. The bound added every hop's doubt about its own
rate linearly, though a relay's own reading noise is independent of the error that it copies. With the two parts in quadrature, and senders passing on
fresh time in every frame for their first 2.5 s, 60 hops take 2.72 s and 80 take 3.69 s; 100 still never light. The bound stays cautious: in a ring 50
senders deep the largest true error was 1.8 µs during the boot and 0.6 µs afterwards, of the 4 allowed.
