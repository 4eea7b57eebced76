# Signed video

All roofs share the key that authenticates packets, so whoever stole one could put their own picture before the whole city.
The head-end now signs the video. The bounds were 2% of the base layer, which is 1,000 bytes a second or 33 a picture, no added delay, and no slower return for a restarted relay.

## The options

These were worked out on paper, and only the last was built.

| Option | Base bytes a second | Why not |
|---|---|---|
| Ed25519 on every picture | 1,920 | Twice the budget |
| BLS on every picture, 32 bytes | 960, and the hashes | A pairing for each picture in each viewer server, from a library that we do not have |
| One signature from keyframe to keyframe | About 400 | A relay that has just restarted plays 50 ms behind what it hears, and would wait a second. A break would lose the second before it. |
| The signature first, over hashes of the pictures to come | About 700 | The head-end must hold a group back, which is delay for everybody. |
| Keys that are disclosed later, as in TESLA | About 500 | It rests on the time, which a thief can forge. |
| **Groups of three, with the signature last** | 980 | |

## The design

Upper layers fall at any picture, so a signature over whole groups of them would void pictures that arrived. Each layer therefore ends with a hash of the one above, and only bases are signed.
A hash has 80 bits. It takes in the picture's number, so a forger has one target, and only the few seconds for which that picture is live.
The top layer's tag of zeros is the exception, since it stays the same. A layer that matched it would still take about 2^80 hashes.
The signature covers each picture's number and frame, so old video cannot be sent as new without forging the whole city's time too.

A newcomer starts at a keyframe, which the head-end learns of only as it is made. So a keyframe is signed at once, and states the digest of the open group before it. That costs 10 bytes in place of a second signature.
In a planned hand-over the baton carries that digest, or each would have lost up to two pictures.

The check is in the viewer server and not the relay. A relay's wake is the dearest thing in a large city, and a server checks once for all of its relays. The relay only sends the next two bases along with the pictures that are due.

## What it costs

- The encoder's budget gives up the bytes, so no layer grows, and simulated records are unchanged.
- Two tests of the bare encoder sit on their limits. When I first took the bytes off inside it, a fall of one layer lost 2.05 dB against their 2, and a tint was 3.03 against 3. The studio now passes the bytes in, as it does the sound's. Those tests run both ways, and the three cases that fail are Z1620. The tests of how full a layer is count its signed bytes.
- The last one or two pictures before a break have no signature. So a viewer's outage is up to 67 ms longer than the record's.
- A rescue has a keyframe every 7 pictures, which brings the share to about 2.4% while it lasts. A base layer of 40 kbps, the least allowed, pays a fifth.
- A thief can still darken the city, since relays pass on forged packets in place of genuine ones.

## The scheme in bytes

The head-end signs the base layer with the plan key, three pictures at a time and each keyframe by itself. Every layer ends with an 80-bit hash of the layer above, so a genuine base vouches for the rest.
A base then has the digest of the unsigned pictures before it (10 bytes, in a keyframe), any signature (64), and a byte that says whether it has one.
That takes 980 bytes a second of the base layer, which is 2% of one slot, and 300 of each other layer. A viewer server passes on only what it has checked. If its relay brings forged video, it logs that and counts as dark.
Checking adds no delay, since a relay's buffer already holds the signature. Up to two pictures just before a break have none, and are not shown.
Captions are part of the base layer. So are notices, which have a signature of their own too, since they are shown ahead of their picture.
