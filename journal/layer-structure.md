# One picture size, and an encoder for each layer

chains.md has what replaced the prediction between keyframes; the size and the encoder for each layer remain.

**Problem.** At 39daf4a libvpx's layered mode made 180p, 360p, 360p, 720p and 720p at its fastest speed. VMAF on the two test clips (a dog, and
hands moving cups) was 30, 63, 67, 86 and 93, so layer 3 added almost nothing. VLC showed black from two layers up, because frames of
different sizes arrived inside one picture.

All figures are the mean VMAF of those two clips, from throwaway drivers over 4 to 9 s, without sound. Cores were measured on a
shared machine and are good to about 20%. Rows of one table are comparable; the tables differ a little in length of clip.

## Sizes

libvpx's layered mode, with our own quantizers:

| structure | 1 | 2 | 3 | 4 | 5 | cores | |
|---|---|---|---|---|---|---|---|
| 360p base, then 720p predicted from it; speeds 5, 5, 7, 7, 7 | 49.6 | 76.8 | 83.8 | 91.9 | 96.2 | 1.9 | Best, but it is what VLC fails on. |
| 360p base that stands alone, then 720p; same speeds | 53.1 | 69.0 | 79.4 | 90.8 | 95.8 | 2.6 | Layer 2 loses a third of its bits. |
| The same at speed 5 | 53.4 | 72.4 | 83.4 | 92.0 | 96.5 | 4.0 | |
| All 720p; speeds 5, 5, 7, 7, 7 | 46.1 | 74.0 | 74.4 | 89.9 | 95.6 | 3.0 | Layer 3 burst to 4.4 s of queue. |
| All 720p at speed 5 | 46.2 | 74.1 | 82.8 | 91.8 | 96.4 | 3.6 | |

I expected the stand-alone base to win. It gives the base 7 points and takes 2 to 5 from layer 2, and a player still meets a change of size
whenever a relay falls to the base, which is just when the mesh is in trouble. With one size that never happens, so one size it is.
The price is that a viewer of five layers decodes five 720p frames a picture, not two. No phone was at hand to try.

## One encoder or five

Since 713895a each layer is a plain libvpx encoder. We copy the decoded layer below in as its second reference, and rewrite the
buffer numbers in the frame's header. At speed 7 that gave 41.4, 72.2, 80.8, 90.2 and 94.8 for 1.7 cores, with no runaway. It also allows two things
that the layered mode does not: a picture that comes out too large can be coded again (rate-control.md), and each layer can have a thread.
libvpx's own four threads cost half as much CPU again (2.3 cores against 1.5). The layers' threads cost no extra CPU, and a picture takes about 60 ms to pass through them.

The last layered-mode encoder is c17976b.

## What else was tried

Ladder 1, 2, 2, 4, 3, speed 7, keyframes of 0.19 s of airtime:

| change | 1 | 2 | 3 | 5 | |
|---|---|---|---|---|---|
| None | 41.4 | 72.2 | 80.8 | 92.2 | |
| Keyframes of 0.3 s | 48.2 | 75.8 | 83.4 | 92.6 | Kept in part; see keyframes.md. |
| A keyframe every 2 s | 49.7 | 77.3 | 83.8 | 92.8 | See keyframes.md. |
| Quantizers alternating by 4 steps each way | 44.2 | 73.9 | 81.2 | 92.3 | Nothing at the top, and it risks flicker. |
| Adaptive quantization: variance; cyclic refresh | 41.4; 40.8 | 72.2; 72.0 | 81.0; 80.2 | 92.2; 91.8 | |
| A weaker loop filter | 43.6 | 73.3 | 80.5 | 91.4 | |
| Layers 4 and 5 merged | | | | 94.0 | The mesh file fixes the layers. |
| One layer in all 12 slots | | | | 96.8 | What layering costs. |

- Entropy coding that adapts from frame to frame would add 3.6 to the base and 0.5 to the top. It cannot be had: such a frame also takes
  motion vectors from the frame decoded before it, which depends on how many layers the viewer has.
- Blurring the base's source to 270p lost 1.4. Speeds below 5 gave the same scores as 5 in this build's real-time mode.
- **A thinned layer can be worse than none.** At speeds 8 and 9, layer 5 in three slots scored 91.0 over layer 4's 91.0, and 88.4 under its 89.2.
  Those speeds seem to skip the second reference, so the layer codes the same motion again with fewer bits. Speed 7 gave 92.9. Making the layer below the
  first reference instead cost layer 3 four points. So upper layers use 7, the top one even in a hurry, and the two lowest use 8, which scores higher there.
- With that, layer 5 in 1, 2, 3 and 6 slots adds 0.3, 1.0, about 2 and 4.2 to layer 4's 91.1. The first slot of a thinned layer buys little.

## Short of CPU

The fastest settings save only a tenth (1.7 cores against 1.9), because even a still 720p frame takes 6 ms. The real relief is still to repeat pictures
(encoder-speed.md). With pictures in flight, I first measured lateness where a picture is begun. That hid those inside the encoder, so the air
waited before anything hurried. It now counts all that are due and unfinished.

## Replay at any ladder

Encoding the clip in advance for every ladder would take 20 core-seconds each, and any layer may be thinned. Leaving a layer empty until the next
keyframe would claim slots that carry nothing. So a replay is live encoding with a memory: each half second is stored under its ladder, and a
near-lossless copy of the source lets encoding start at any picture.

The first version stored nothing before launch and no group with repeated pictures. On two cores the demo then ran at 0.60 of real time and never
settled. With whole layers encoded before launch, hurried groups kept until there is time to redo them, and lateness counted properly, it ran at 0.996.

## HDR

FFmpeg's scaler can map tones, but it took 4 to 8 s to set up and 30 ms a picture, and showed the test file's white as 128 or 186. The wheel has no `zscale`.
Two `lutrgb` curves and a matrix do it in about 20 ms, within 2.4 levels of the right answer on average. One fixed curve cannot serve both a file whose white is
100 nits and a film with highlights of 1,000, so the curve follows the brightest picture so far.
