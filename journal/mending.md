# One way to mend a packet, behind a delay

## The problem

0.3.0 had five ways to mend a packet (overhearing, repeats on a missing echo, base resends, codes ahead of need, and codes on request), and three that guessed whether a gap was
a burst or a failure. On links like Freifunk's, lantern-bay's festival gave 0.53 Mbps where the airtime allows about 3. A picture had one second, and a slot-by-slot model showed that no
scheme carries 10% bursts across that city at over 2.8 Mbps in one second.

## The design

The model's: a delay of 2.5 s, bitmaps from children, XORs from parents, oldest first, and one restraint. These choices were left open.

**Where the video waits.** The plan was a buffer of 1.4 MB in every relay. But the radio must hold the same packets for as long, to resend them. So the radio's is the only
buffer, and it hands each layer to the relay in order, about 0.25 s before it is due. That deleted the relay's whole reordering (`stream.py`, `asking`, `repairs`, `erasure`, `history`,
`followers`, `slot_pool`), and `account.py`, since a change is now dated when its picture is due and never moves. In the emulator the bytes are stored once for all radios, and each has a bit.

The cost is that a dark relay cannot look past a hole. So an order can ask the radio to *seek* a whole keyframe, and the inbox says how far each layer is whole.

**How a radio knows a packet's age.** The header was full, and an XOR would have needed one date for each packet that it covers. So the date is the first two bytes of the payload, with a
bit for the start of a keyframe. It comes out of an XOR by itself, and costs 0.4% of the slots.

**Whom to ask.** Rows had no parent. The first idea was the neighbour that brings most first copies, as before. On paper that picks a short cut that loses 40%, which then
repairs what the real parent is about to bring. So a sender's row now names its parent (3 bytes), whom the planner gave the slots. A listener has nobody below it, so it
simply asks the best-heard sender, and its row stays empty.

**No open end.** A report could also say "and everything after this". It does not, since the next fresh packet shows the gap anyway. So a radio with no holes says nothing, and clean
links cost no reports.

**Riders.** The model put a packet into an XOR only if every child served is known to hold the others. A listener's word is up to a cycle old, so it is seldom known to hold
anything recent. Now only those who lack the oldest packet must be sure to decode. Others ride if they are not known to lack the rest.

**Left out of the model's design:** sending a repair again without a report. The radio answers in the next slot, where the model took four frames.

