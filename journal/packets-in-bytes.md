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

## The layout

A slot carries one packet of at most `slot_bytes`, and backhaul carries the same packets. The air charges each packet exactly the bytes below, and the record's `sent` table lists them.
A full payload leaves 40 bytes: 24 for the header and the tag, and 16 for a stamp, a note or the names in an XOR.

Fields are unsigned unless it says otherwise. Each part is packed from the lowest bit of its first byte on, and padded with zeros. The numbers in brackets are bits.

| Part, in order | Bytes | Fields |
|---|---|---|
| Header | 16 | Sender (15), count of its boots (4) and of its packets (8), frame (low 12), slot (12), epoch (low 8), lease left (7), whether it promises a packet in every frame (1), clock bound (8), oscillator in ns (low 24), the video's layer or 0 (4), its seq (low 22), and whether a stamp, notes and an XOR follow (1 each) |
| Stamp | 16 | The rest of the frame (20) and of the epoch (23), the oscillator's signed rate (16) and its bound (12). Then the stamp: by how much its epoch is ahead (4), the age of its *pulse*, which is the frame in which a gateway sent it (11), the frames from there to its horizon (11), its seal (16), the previous epoch or, once this one runs, an advisory of orders, notices and thin lines (4), whether any relay is drained (1), and its span (10). If `ahead` is 14 the sender has no stamp. |
| Long stamp | 12 | Only if `ahead` is 15, for a stamp that has lapsed or does not fit: horizon (32), epoch (31) and pulse (32) |
| Each note, up to 32 | 4 and its body | Whether more follow (1), route (3), kind (3), addressee (15) and length (10) |
| Next piece | 7 | A last note, with route 4 and kind 1: a flood's serial (32), and a position in it that the sender lacks (16) |
| XOR | 6, 9 or 12 | How many more packets it covers (2), the XOR of their lengths (14), and each further one's seq (22) and layer (4) |
| Payload | Up to `slot_bytes` − 40 | A piece of one layer that opens with its picture's date, or the XOR of up to four |
| Tag | 8 | Below |

| Route | A note's body |
|---|---|
| 0, a flood | Its serial (32), position (16) and wards (64), and then a signed chunk of the slot table |
| 1, an acknowledgement | A packet's count (8), and how many of its first notes were taken (8) |
| 2 and 6, an urgent or an ordinary fact | Its origin, frame and subject (16 each), and up to 6 bytes |
| 4, what a radio lacks | The first seq (22), the padding at the end (3), whether that is its first hole (1), how much it needs the layer (2), the layer less one (4), and a bit for each packet |
| 3, 5 and 7, a call, a table and an offer | The same, or a request for rows. Only relays read these. |

`mac/layout.py` has the widths, and `mac/codec.py` writes and reads them. `mac/one_radio.py` is a whole radio: it takes bytes with their local time of arrival, gives bytes for a slot, and drops and counts bad packets.
The emulator runs the same compiled code for a district at a time. It charges for tags and signatures, but does not compute them. Its air has no recordings, so it has no challenges.

### Numbers that are cut short

In a packet without a stamp, a hearer takes the frame and the epoch to be near those of the last packet that it read. The tag covers the whole numbers, so a wrong guess only loses the packet.
A radio that has just booted therefore waits for a packet with a stamp, which a sender has in nearly every frame.

A hearer counts a seq's wraps for itself, as in RTP. The emulator is kinder than the bytes in one case: when a new head-end's seqs jump, all its radios know where the old ones ended and the new ones begin.
