# Judging backhaul

**The problem.** Backhaul's packets are in a table of their own, with no slot and one hearer. All four promises must hold across them, and a second set of checks would drift from the first.

**Chosen.** A frame's rows of `backhaul` follow its last slot in the one list of transmissions. So epochs, drains, misconfigured relays and "sent only what it heard" are the same code. Only three things are new: the layers that a row gives a link, its capacity, and the queue of packets on their way.

These readings of the contract decide verdicts:

| Question | Reading | Why |
|---|---|---|
| Is `lost` believed? | A row that says it arrived gives nothing over a cut link, or to a dead end. | The events say so, as they do on the air. |
| Does a lost row excuse a late switch? | Only on a link that has loss or is throttled | A cut link's heartbeats are lost for ever, and would excuse both its ends for ever. |
| Does it prove a burst? | Only on an uncut link to a live end | Otherwise a dead relay's link would stay blocked, and nothing would ever count as calm. |
| May a relay with no clock switch late? | No | Promise 1 names one frame, and the relays manage it. |
| How is capacity measured? | Over every run of frames, with one packet to spare | A limit for each frame would refuse a link that is thinner than a packet a frame. An average would hide a burst. |
| What is a delay's breach? | `sent-unheard-video` or `served-unheard-video` | The packet counts as heard only when it is due, so no new clause is needed. |

A witness for a guarantee or a weak link crosses backhaul only if the link has a ninth more than the layers need with their repairs, and 0.1 Mbps besides. Otherwise the lack is *not judged*.

tests/audit/test_backhaul.py doctors a record for most of these, and for each clause.
