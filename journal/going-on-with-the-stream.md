# A standby goes on with the stream

## The problem

Every takeover was a break, since the successor numbered its pictures afresh and made its first 0.45 s after the other's last. A few takeovers in a row left no unbroken second, which breaks promise 4 ([Y6](bugs/bug-Y6-takeovers-with-no-cure.md)).
A lone head-end rides out the same short isolations behind the delay, so two did worse than one.

A successor needs three things: every base packet that may have left its predecessor, the certainty that no other has, and a keyframe that follows the last picture within 0.29 s.

## The designs

| Design | Verdict |
|---|---|
| The successor resumes from the newest picture that the gateways hold, and encodes the gap from a kept source. | Not built. An isolated head-end has sent pictures that no gateway holds, so their numbers would be used twice. Gateways also differ, and one that has rebooted holds nothing. Catching up needs an encoder that is faster than real time. |
| The standby encodes all the time, and confirms each picture before it leaves. | Not built. It doubles the encoding, and still needs a keyframe just where the other stopped. A dead standby would stop the stream, unless a quorum is told of that, which is the next design. |
| The successor resends a copy, and then jumps to new numbers. | Not built. It needs no certainty, but a radio that sees a jump asks for no more of the old packets, so any loss near the seam would be a break. |
| **A copy, marks in the claims, and an encoder that starts at the first silence.** | Chosen. |

The active head-end sends the standby each picture's base packets. Its claims carry the newest picture's *mark*, and no part of a picture leaves until a quorum has granted that mark. Any two quorums meet, so a successor learns a mark beyond which nothing has left.
If its copy reaches that mark, it sends the last 0.3 s again, and numbers on. If not, it numbers afresh, as before. This is the argument that already guards epochs, and no lease has changed. tests/messages/test_mark_model.py checks every short history of it, and catches three planted bugs.

The standby starts its encoder after 70 ms of silence, and keeps those pictures until it has the tenure. A false start costs only its own CPU.
The upper layers are not copied, since that would take the whole stream's rate between the head-ends. They jump, and return with the successor's keyframe.

A head-end whose quorum or standby is over 0.1 s away claims without a mark, so its pictures do not wait.

## What the first version got wrong

It cured every known seed at once. A sweep of 48 rhythms of nine losses, from 0.22 to 0.6 s long and 0.02 to 0.3 s apart, then found what 200 runs of the swarm had not.

| Fault | Cause | Cure |
|---|---|---|
| Repeated `seq`s in the record | Under constant takeovers the copy was never trimmed, and the recorder forgot which rows it had. | The copy holds at most 1.5 s, and the recorder remembers 10,000 rows. |
| Starvation of 4.5 s with isolations of 0.28 s | The old head-end came back just in time for one mark to count, without its copies. | Its grant to a successor comes behind its whole copy. So does each claim while it is not being answered. |
| On a line of 0.6 Mbps the head-ends took over from each other for ever. | The resent packets held up the successor's claims. | On a thin line a burst waits in the head-end's backlog. |

**A design that lost** had a head-end that is not being answered mark nothing new ([the patch](paths/no-marks-while-cut-off.patch)). That saves the repeated copies. But one that is heard for 0.02 s in every 0.24 s then gets no picture approved, and starved viewers for 3.4 s where the old design had 0.5 s.

## Figures

| | Before | After |
|---|---|---|
| Swarm seeds 31000 to 31199, two head-ends, up to 20 relays: runs with a breach | 4 | 1, the survivor's wait |
| Those with an outage or starvation of over 2 s | 8 | 1 |
| Access-point seconds dark, reachable or not | 8,564 | 6,433 |
| The 48 rhythms: those with a breach, and with any darkness | 17, 39 | 0, 6 |
| `benchmarks.takeovers` on old-town: the longest gap in a hand-over, and in a takeover, s | 0.24, 0.84 | 0.14, 0.31 |

The swarm's second column is of the first version. Two later ones each kept every promise in 200 new runs, from seeds 52000 and 61000, the second of them the final one.
With no fault the benchmark's gap is 0.14 s too, and its first column is an earlier run's. A simulated city with 40 gateways lost no picture in nine takeovers.

Two real runs of 27 s, one that encoded live and one that replayed, each had nine takeovers and two hand-overs, eight of them a second apart. Nobody was dark, and no two pictures were over 0.22 s apart.
On real roofs with frames of 25 ms, on three busy cores, FFmpeg as a viewer missed three or four pictures at each of eight takeovers.

## Cost

- About 0.5 Mbps between the head-ends. If the standby's answers turn slow, the copies stop for 30 s.
- With two head-ends, a picture waits for the next claim and its grant. In twelve cities of 20 relays that lose 8%, the slowest picture took 695 ms for 667, and the worst-served rate was the same, also with a delay of 0.5 s.
- A planned hand-over begins 0.4 s later, since it waits for the standby's encoder.
- One message and five fields, all in format 2.

## What remains

- An encoder that needs over 0.19 s for its first picture still leaves a break, as long as the time that it took. Dating that picture earlier would hide the break from the audit, and gain viewers nothing.
- A head-end that has been back for under about 0.05 s has no copy yet.
- Format 1 and far head-ends are as before.
