# Chains of layers, and touching up

**Problem.** In 0.2.0 every layer followed the motion itself, from its own last picture or the layer below (layer-structure.md). A viewer of five
layers decoded five full frames, 138 million samples a second, and the top looked like x264 at only 3.7 Mbps for 5.0 spent. The base on a
finely ruled table scored a VMAF of 1.4.

"As x264" is the geometric mean, over five or six real clips, of the bitrate at which live x264 has the same VMAF. Tables come from throwaway drivers
over 4 or 9 s, so only rows of one table compare. Cores were measured on a busy machine.

## Fewer passes

| Between keyframes (4 s, slower speeds than shipped) | As x264 | |
|---|---|---|
| Five passes | 4.25 | |
| Every layer's odd pictures are never referred to | 3.75 | They get no help from below. |
| The same, with layers 2 and 4 on even pictures only | 3.83 | Layer 2 flickers by up to 24. |
| Layer 4 on even pictures, layer 5 on odd ones | 3.14 | |

I expected one of these to win, since splitting by time wastes no bits. With a keyframe every second they all lose.

Then I cut the link from layer 4 to layer 3 between keyframes, only to price it. It was free: 3.74 against 3.71. The top gains from the three lowest layers
at keyframes and nowhere else. Cutting layer 2 from the base was free too. Cutting layer 3 from 2 cost it up to 6 VMAF, and a layer 4 of two slots
was worse alone than layer 3. Hence the rule in `chains.py`.

The price is that a viewer who falls to another chain lacks that chain's references. It predicts from its own sharper picture instead. I feared smears. In falls from five
layers at the fifth picture, VMAF stayed within 4 of a steady viewer's, and up to 36 above it; PSNR was at most 1.2 dB lower by the next keyframe. Replaying the lower chain
since the keyframe would be exact, but it is a burst at the very moment when the link is full.

## The gain at the top

The same tolerance gave the gain. If a frame survives a better reference, the top viewer can apply layer 4's frame to its own last picture. Layer 5 then
needs no motion, and only touches up what is left. The head-end runs a real decoder to know what that is.

| Layer 4 is encoded against (4 s) | As x264 | Layer 4's VMAF on the hardest clip |
|---|---|---|
| Its own last picture; layer 5 follows the motion itself (cb69d75) | 4.02 | 87.9 |
| Its own last picture; layer 5 touches up (kept) | 4.40 | 89.7 |
| Half its own and half the top's | 4.82 | 88.1 |
| The top's last picture | 4.96 | 78.4 |

Each row has one of the two layers at speed 5: the one that follows the top's motion. The half-and-half row is tempting. But layer 4's viewers would always drift, it needs another decoder,
and layer 4 would wait for layer 5 at every picture: 25 to 32 ms of the 33.

Touching up only every other picture (c8c0ba7) saved 0.2 cores, lost 12% and flickered by 8. A second reference for touch-ups gained 0.6%. Leaving out their loop filter gained 1% and
saved CPU. Layer 4 at speeds 7, 6 and 5 gave 4.17, 4.34 and 4.51 against 0.2.0's 3.70 (9 s); speed 5 costs 0.3 cores more than 0.2.0, so it is 6.

Sharpening the source would raise VMAF and nothing else, so I did not try it.

## The base

libvpx's real-time keyframes are twice the size of its thorough ones at coarse quantizers (5.7 against 2.5 kB on one clip), and the base has about 9 kB. So the ruled table was
blurred to nothing. A thorough keyframe takes 100 to 250 ms, and threads did not help on a busy machine. A keyframe depends on no other picture, so it is drafted from a
source that is read 8 ticks ahead. A 360p base would score higher, but VLC fails on two sizes in one picture.

Past the coarsest quantizer, 0.2.0 blended the picture towards its reference. Every change then fell inside the dead zone: after one small keyframe a base sank from 32 to 2 in half a second.
Coding only the worst blocks in full holds it at 22 to 31. A slower speed there added 2 to 4, for CPU that we lack.

## Rarer keyframes

Keyframes every 2 and 4 s raised the top by 4 and 5%, and moved the base by -1 to 4 VMAF, or -3 to -9 on the ruled table. Keyframes are where the lower layers help the top,
so there is little to win, and every recovery would need a way to ask for one. I did not build it.

## Replay and newcomers

A replay had a keyframe every half second, so that requests need not wait. It now keeps groups of both lengths, and plays the short ones for a second after a request. That doubles
the encoding before launch, so the built-in loop went from 10 s to 5.

A newcomer at an unwatched relay gets the base since the last keyframe. Keeping all layers would cost each relay over half a megabyte.

## On a running cluster

The figures above are offline. A separate scorer then watched a three-relay cluster with live encoding, once for each of three clips, beside 0.2.0.

| Clip | Base's VMAF, 0.2.0 and now | Five layers as x264, 0.2.0 and now |
|---|---|---|
| A ruled table | 1.6, 34.9 | 4.57, 4.39 |
| Cups | 37.3, 46.2 | 3.59, 4.26 |
| A still camera | 48.4, 56.1 | 5.13, 5.55 |

The top gains 7% on these three, where the six clips had given 15%. Near a VMAF of 98 the scale is steep: the ruled table's 4% is 0.1 VMAF. The two
ways to more are in the tables above, and both cost CPU or latency that a head-end does not have. With its cores shared, the encoder already repeated 3 to 9 pictures a second.

## The rules in 0.5.0

Between keyframes the layers form *chains*, which by default begin at layers 1, 2 and 4. The first layer of a chain follows the motion, and the others touch up the result. A viewer is sent only its top layer's chain.
A layer starts a chain if it has twice the slots of the layer below, and as many as that layer's chain.
