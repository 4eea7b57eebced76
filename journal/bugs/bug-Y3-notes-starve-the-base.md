# Y3: the rescue ran, and about 400 relays stayed dark

**Found by** the first build's own disasters (`--radios`: `loss` 895011 and 895020), which it had not traced.

**Cause.** In these crowded frames most relays have one rescue slot, which the base layer nearly fills, and a mass failure leaves hundreds of alerts queued. Each sender let up to 4 frames of video wait behind alerts,
and 16 behind tables. A full slot never works that off, so the waits added up along the path: the dark relays had every packet, 70 to 90 frames late. The stamp also took turns with the notes for the room beside video,
lost a frame at each hop, and arrived expired.

**Fix.** Once the base layer's pictures are 0.3 s old, the relay orders its radio to give their slots to no note but a flood. And a stamp does not give way to a queue of notes, which only idle slots can clear anyway.

| Longest outage, s | `loss` 895011 | `loss` 895020 |
|---|---|---|
| Before | 5.05 | 4.59 |
| With the first change | 2.64 | 2.51 |

**Tried, with no gain.** Keeping the rescue on while 20 relays are dark gave the very same outages.

**Test.** tests/simulation/test_base_before_notes.py floods a row of 30 such senders with alerts. It fails without either change. The expected failure on 895020 is now an ordinary test.

**Cost.** Behind a late base layer, alerts and tables wait for idle slots.

**Still open.** The rest of the row: paths of over 60 hops ([F8](bug-F8-deep-and-crowded-cities.md)), and hundreds of relays restarting on a machine too small for them, which was not tried again.
