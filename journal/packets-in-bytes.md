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

## One radio: built, and not merged

`paths/one-radio.patch` applies to a252868. It holds:

- `OneRadio`, which takes bytes with a local time and gives bytes for a slot, on the emulator's compiled code. It has AES-CMAC tags, refuses replays, and counts bad packets.
- A test that runs a city of those beside the emulator through loss, bursts, a reboot and a change of head-end, and compares every packet and inbox. It passes with 128 and 540 bytes a slot.
- A splice that firmware could make. The air carries true seqs, a head-end begins at a multiple of 64, and a radio gives up the old head-end's holes. One radio needs that, since today's reports name spliced seqs.
- Prefetches, records in whole cache lines, and holes found a word at a time. None has been timed.

The tests of `mac` and `stream` pass but one: a packet of the old head-end that comes after the jump is no longer waited for. A new head-end's first keyframe also leaves sooner. Neither change has been through
the simulations or the takeover benchmarks, which is why it is a patch.
