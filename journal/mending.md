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

**Retries without a report.** At first they were left out, since the radio answers in the next slot where the model took four frames. But a listener has one turn in 16 frames, and on a link that had
turned 53% lossy only a fifth of its rounds worked: it starved for 4.3 s in an unseen weather. So a listener's base repairs over a bad link go up to three more times, ranked like an upper layer's.

## What each part gains

Worst-served Mbps in one simulated run each, changing one thing. *20* is 20% loss on every link, and *20b100* the same in bursts of 100 ms.

| Change | old-town 20 | old-town 20b100 | Elsewhere |
|---|---|---|---|
| All of it | 4.56 | 3.76 | three-hubs at 20%: 6.00 |
| Plain resends, no XOR | 2.41 | 3.09 | three-hubs at 20%: 4.27 |
| Only sure riders | 4.55 | 3.57 | |
| The base only 0.5 s older, not always first | 4.56 | 3.92 | lantern-bay 20b50: three rescues, and 2.95 s of starvation against 1.3 |

So XORs of four are enough even for a hub of 20 listeners at the planner's slots. [Codes over GF(256) met them on the same radio](xors-or-codes.md) later.
0.3.0's own are in 84ce0e3 (`relay/erasure.py`, `relay/repairs.py`).

With only the transport, under the old planner and beliefs, old-town-real's festival stayed at 1.99 (0.3.0: 1.95): the planner withheld the layers. With [the new price](planning-for-loss.md) it was 3.23, and
with [slow beliefs](standing-loss.md) 3.47. Under bursts the transport alone did the work: old-town 10b100 went from 0.81 to 3.82, and then to 4.55.

| Delay, s | 0.5 | 1 | 1.5 | 2.5 | 4 |
|---|---|---|---|---|---|
| old-town-real's festival | 0.40, and promise 4 broken | 2.79 | 3.24 | 3.47 | 3.41 |
| old-town 10b100 | 1.02 | 3.97 | 4.37 | 4.55 | |

## What failed

**Steeper ranks and earlier shedding.** At 20b50 lantern-bay's ladder is too wide, and listeners' repairs of layer 2 expire while layer 5 is still sent. With 0.3 s between layers, 0.25 s
for a listener, and half the queue before shedding, that case rose from 1.32 to 1.58. But old-town-fair fell from 4.92 to 3.74, old-town 20b100 from 3.76 to 2.98, and lantern-bay 10b50 from 4.18 to 3.66. The real fault is
that bursts are priced at no more than 20%, since the planner reads anything above as a weak link. Price and usability need a number each. That is open.

**Shedding later** (at 0.64 of the delay, not 0.52): the bursty leaf 5.60 against 5.42, but old-town-fair 4.55 against 4.96.

**Shedding again every second** took three layers from 655 relays for one catch-up. Now a second layer goes only if the rest are still growing older.

**Notes yielded to any backlog.** The old rule gave notes a slot only while little video waited, and never a base slot of a sender with other layers. With catch-up, a long queue of base packets is
normal after a break, which is just when the new table must pass. A flood then crossed a dark district at one hop in 0.1 s, and a second rescue followed (`reboot` 850010 with `--radios`). My first guess, that the
limit on waiting video was the cause, changed nothing there. Now only the backlog that notes have caused counts, and the base yields when it would take every slot.

**A margin before playing.** A returning relay first started with 0.3 s in hand, for fear that the next keyframe's upper layers would be late. That is outage, and put the same disaster over 3 s. So an overdue
relay starts with 0.05 s, and a late base picture is a short stall that needs no keyframe. For the others 0.15 s proved enough: the clean festival's outage fell from 0.75 to 0.60 s, and its worst 5 s rose from 4.37 to 4.52.

**Starting sooner skipped stamps.** ffplay and mpv sat through the 2 s that were skipped. Those are now taken out of a plain stream's stamps. mpv still pauses a few times while a relay eases back.

**Jumps in seq.** A new head-end's numbers landed anywhere in the ring, and overwrote video that viewers had still to see. They are now spliced out.

## On real processes

The whole city, once each: the clean festival gave 5.19 Mbps at a factor of 1.0 on 9.7 cores, and lantern-bay-fair's 4.63 at 0.995 on 13 cores. The simulation had given 5.14 and 4.55.
A third run, beside a test run, ended with three relays called "stuck in a disk" as they were killed. The next two did not, so they were probably only slow to die. That is not traced.

## The rules in 0.5.0

| Trouble | Is absorbed by | Within |
|---|---|---|
| Lost packets, bursts, and a break of under about 1.5 s | The next hop, which mends them | Frames |
| A squall | The senders in it, whose top layer falls behind or stops | A second |
| A link that has turned bad | A plan that goes round it | 1 to 2 s |
| Loss that has really changed | A new plan | Seconds |

If the bursts on a path add up to more than the delay, promise 4 breaks. `run` warns if bursts of 100 ms on usable links would do that, and names the delay that the mesh needs:
about 0.5 s for 2 hops, 1.1 s for 12 and 2.5 s for 50. It says so if no system could do with the delay, as beyond 12 hops at 0.5 s. `plan` does the same for the default delay, unless it already warns of a slow recovery.

If the delay leaves under a second beyond such waits, and some link loses over 5%, the head-end hastens. The base layer then leaves it at once, and keyframes come twice a second, which costs some of the picture's quality.

A relay that has just restarted, or has been dark for over a second, does not wait for its buffer to fill. It starts at the next keyframe, as late as its upper layers need but within 1.5 s of its return.
It then plays a tenth slower until it is back at the delay. For those 20 s or so it hides less.

A radio asks its feeder for what it lacks. The feeder may lack the packets too, or hardly hear the request. So once a hole is about a third of the delay old, every other sender that overhears the request also answers it, after its own work.

A sender uses any of its slots for any of its layers. The base layer goes first, and then the oldest packet. A repair that other relays wait for goes ahead of one that only a leaf's viewers need.
A leaf that loses over 30%, or has one long gap after another, has its upper layers mended only in idle slots.

### Too few slots

Among lossy links, video that is over 1.1 s old goes lowest layer first. So after a break, or wherever slots are too few, the top layer takes the backlog and the others catch up.
If a sender's own queue makes video 1.3 s old, it stops that layer for 2 s, and for longer if that recurs. It never stops the base layer.

A layer that has fallen returns at the next keyframe. If it soon falls again, then for a minute the relay lets a layer rise only once that arrives with time to spare.

A sender with no slot beyond the base layer's cannot work a queue off under heavy loss. Once that video is 0.9 s old, it skips to the newest keyframe. Viewers beyond it then freeze briefly, and get the rest in time.
