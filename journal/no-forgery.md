# Plans that are signed, and packets that cannot be replayed

Tags, the refusal of replays and the change of keys are in the product. Signed plans are too, since [G100](bugs/bug-G100-plans-were-not-signed.md).

## Why the signatures were not merged at first

They change what is on the air, and `test_y3` (disaster `loss` 895020, 60 slots) failed with them on both builds that were tried. Its launch took 9 pieces.

| Build | Result with signatures | Without |
|---|---|---|
| 1a30650 | A ragged switch. The leader dropped both ends' reports of a cut as stale, and planned over it (F61). | It failed too, on 36592e8. |
| c7c64d6 | 4.27 s of starvation. The rescue began 1.8 s after the cut. 438 relays then lacked their page for 0.9 s more, and were dark again for 1 s within the rescue. | It passed, just before that commit. |
| The same, asking the head-end too when an answer spans over two epochs | 4.29 s, so that was dropped. | |

I guessed that long answers were the cause, and the last line speaks against it. The second darkness looks like F60's backlog behind a sender with one slot, but was not traced. The rest of `tests/simulation`
was run only in part, on earlier builds, and the cost in rate or recovery was not measured. The next two sections describe the patch.

## What to sign

Relays held rows, and cut new chunks from them for any neighbour that asked. So any roof could make up rows. Only the last option was built; the others were reasoned about.

| Option | Why not |
|---|---|
| Sign the whole plan | A relay holds only its ward's page, and uses its own row before it has the rest. |
| Sign each row, or tag it under a key of that relay's own | An old row could be passed off as unchanged. The claim that a row has *not* changed needs the signature too. |
| Sign the root of a hash tree for each epoch | A repair's scattered rows each need a path of about 200 bytes, and every relay hashes at every epoch. |
| **Sign each chunk, and let relays pass on only those** | Kept. A chunk already says which rows have not changed, and the code that cut chunks in relays is gone. |

The head-end cuts chunks on demand, from any base, so it holds the plan key too. Gateways are roofs and share the cables' secret, so the leader signs each commit, and the store has a secret of its own.

A relay keeps 16 kB of chunks, and answers with a chain of them. Once the whole page at the chain's start is forgotten, a reboot nearby asks the head-end, whose answer begins a new chain for the whole ward.
That costs a round trip where there was none, and a head-end that has no commit yet cannot answer. An offer of a row was about 30 bytes, and is now one or more whole chunks. So empty rows are no longer offered, and an offer
that takes a slot from video has only the newest chunk. A relay whose turn comes in its row cannot ask, so its neighbour asks for it.

A signature takes 64 of a chunk's 443 bytes. With 128-byte slots a chunk has five parts.

## What is not signed

A stamp is in nearly every frame, in 16 bytes. A signature would take a slot from every sender in every frame, and a link of a hash chain does not fit either. Nor would it buy much: the time is copied from hop to hop,
so a thief can make signed slots collide anyway. The rescue plan is installed, and needs no signature. A thief can start it, but not change it.

## Changing the key

A forged stamp is the greatest for ever, and honest radios would pass it on under a new key. So all relays boot again when the key changes. A thief can also put the time far ahead, and with it the frame that relays save.
A frame that was saved under other keys therefore counts only up to the new key's first.

## Replays after a boot

| Option | Verdict |
|---|---|
| A challenge that a neighbour echoes | The only one that is complete. But the relay must send in order to ask, at a time that it has from the packets in doubt, and each hop waits for a round trip. Time now crosses a rebooted city at three frames a hop, and deep cities already miss 3 s. Not built. |
| Trust the relay's own clock | It may be a day wrong. Gateways know the time, and do this. |
| **Save the last frame, and boot again at a packet that is too new** | Kept. It costs no airtime. A recording from while the relay was off still passes until a live neighbour is heard. |

## The scheme in bytes

### Authentication

The tag is AES-256-CMAC under the *network key*, which every roof has, cut to 8 bytes. It covers `lanterncast air 1`, the whole frame and epoch (64 bits each), and the packet. Nothing is encrypted.

A radio takes each sender's packets once, in order, and at most a slot late. Frame numbers never repeat under one key, even from run to run.

If the cabled nodes' clocks are set back, the network begins another *lap* of its frame numbers, under a fresh key. A gateway begins one when its clock is before the frame in its state file. Every radio that hears a later lap follows, and refuses the earlier ones.
If the gateways have lost their state files, frame numbers repeat until the air reaches a roof that has kept its own, whose challenge then begins the lap.

Lap 0 has the network key. Lap *n*, up to 255, has the HMAC-SHA256 of `lanterncast lap n` under it. In those laps a tag's last byte is that of lap 0's tag XOR *n*, and a radio believes a new lap from its second right tag. A new network key starts at lap 0.

A relay that has just booted has no clock by which to tell a live neighbour from a recording, so it sends a *challenge* in a slot of its own. A neighbour answers if it is sure of the time itself, and the challenge came in the slot that it names and in the neighbour's own lap.
Until then the relay sends nothing else and shows no video. A recording can therefore draw only challenges from it: one in each cycle of turns, and after 16 of them one in 8 cycles.
It need not ask if its machine has not rebooted, and the air keeps the time that it was sure of within the last 10 s.

| Packet | Bytes |
|---|---|
| Challenge | Eight of 0xFF, `?`, the frame (4), the slot (2), a number drawn for this boot (8), and a tag over all of those |
| Answer | Eight of 0xFF, `!`, and for each challenge a tag over those nine bytes and its number |

On backhaul a tag covers `lanterncast backhaul 1` and the hearer's number (16 bits) in place of `lanterncast air 1`, so a packet is good on one link only. A relay that has the true time takes none that is over 3 s from it.
One that has only backhaul takes nothing after its boot until a neighbour that carries the stream has answered its question, and then nothing from before the frame in that answer.
Both are eight bytes of 0xFF, `Q` or `A`, the sender (2), a frame (4), the asker's number for this boot (8), and a tag. A question in a later lap begins that lap.

### Signed plans

Controllers and head-ends hold the *plan key* (Ed25519), and roofs only its public half. Each mesh has its own. The leader signs each commit that it sends a head-end, since gateways share those cables.
The head-end cuts the plan into *chunks*, and ends each with a signature of 64 bytes. That covers the epoch, the rows, and the claim that no other row in the chunk's range has changed.
A relay takes slots only from such chunks and from its installed rescue plan, and logs how many it has refused. A site file from before 0.4.0 has no plan key, so its relay checks nothing, and says so.
