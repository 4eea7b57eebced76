# Packets in bytes, one radio by itself, and where the air's time goes

## Finding 8 bytes for a tag

A header of 24 bytes and a stamp of 16 filled all that a payload of 500 leaves.

| Option | Cost |
|---|---|
| A payload of 492 | 1.6% more packets, and the slot's 500 bytes are fixed |
| A tag of 4 bytes | One forgery in four days of trying in every slot, and one forged stamp is the greatest for ever |
| Send low bits, and let the tag cover the whole numbers (chosen) | A radio that has just booted must wait for a stamp |

The frame and the epoch keep 12 and 8 bits in the header. Their high bits and the oscillator's rate moved to the stamp, whose own numbers became differences from the header's. A lapsed
stamp does not fit that, and takes 12 more bytes. An XOR's names cost one byte more than was charged.

| Festival, worst-served Mbps | Before | After |
|---|---|---|
| lantern-bay | 5.14 | 5.14 |
| lantern-bay-fair | 4.55 | 4.61 |
| old-town-real, seeds 2 to 8 | 3.43, 3.48, 3.48, 3.52, 3.43, 3.54, 3.45 | **3.21**, 3.48, 3.45, 3.52, 3.42, 3.54, 3.53 |
| The mean of their worst 5 s | 2.65 | **2.42** |

The worst 5 s fell with five of the seven seeds and rose with none. The cause was not found. The XOR's extra byte, which leaves a report beside it less room, is the first thing to try.

## Where the air's time goes

The guess was `describe` and `hand_over`, which rescan holes. It was wrong. Replaying the first 20 s of lantern-bay-real's orders on 2f27894 took 9.7 s in `play` and 0.8 s for all inboxes, on a busy machine.
That is 4.8 ms a frame, for 2,100 packets and 15,400 receptions. By an estimate of 70 instructions a reception and 300 a packet, the floor is about 0.4 ms.

Sampling by line puts the time on first touches of memory: a link's sums 13.5%, the clock's reading with its table of noise 11.5%, a layer's track 5.2% and the interference bits 5.2%. `first_hole` takes 1.5%.
Aligned arrays, huge pages and a smaller table of noise could not be told from the machine's own spread, which was 11.4 to 14.8 s for one build. No gain has been shown.

## One radio

`OneRadio` runs the emulator's compiled code on a district of one. A test runs a city of them beside the emulator through loss, bursts, a reboot and a change of head-end, and compares every packet and inbox.

It needed a splice that firmware could make, since reports had named spliced seqs, which only the emulator's radios agreed on. The air now carries true seqs, a head-end begins at a multiple of 4,096, and a radio asks for
no more of the old head-end's packets. At first it did not wait for them either, which lost a straggler that the cable still brought. It now waits at a hole below its old top.
The multiple was first 64. A relay that was cut off for a takeover's first second then fetched only the last 64 packets, and its viewers lost 1.0 s, which failed F15's test of a standby.

Prefetches, and records padded to whole cache lines, were written with it. They were never timed and cost 50 lines, so they were dropped (`paths/one-radio.patch` in a7d7579).
