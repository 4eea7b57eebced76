# An encoder with little slack

This was measured with libvpx's layered mode. layer-structure.md has what replaced it; repeating pictures remains.

**Problem.** A timing result counts only at a real-time factor of 0.98, and the air waits for the head-end. Five layers
(two of them 720p) took 1.3 to 2.5 cores and reached 40 to 50 pictures a second on four threads while the machine was quiet, but 20 to
26 while others kept its cores busy. A run of only 60 relays fell to 0.39 of real time at a load average of 64.

## Knobs, none of which helped

Each variant encoded the same pictures in turn with the default, so that load fell on both alike. Wall time, built-in picture and
Big Buck Bunny:

| change | time | |
|---|---|---|
| 8 threads, not 4 | 1.03, 1.12 | |
| 3 threads | 1.22, 1.09 | |
| no loop filter on the 720p layers | 0.95, 0.94 | loses 0.3 to 0.7 dB |
| no adaptive quantization | 1.02, 1.01 | |
| tuned for screen content | 1.26, 1.21 | |

Speed 9 is the fastest there is. Debian's libvpx was no faster than the wheel's. Making layer 4 540p was slower (34 against 39 pictures a second),
probably because of its 3/4 scaling. The three lower layers are a fifth of the work.

## Chosen: repeat pictures

When it is four pictures behind, the encoder sends VP9's one-byte "show that buffer again" for at most every other picture,
gives the next one its bytes, and logs how many it repeated. Sound, picture numbers and keyframes are untouched. At the
limit this went 1.6 to 2.2 times as fast. The same 60 relays then ran at 0.81 to 0.95 at a load average of about 45; that is not a
like-for-like comparison, since the load differed. It also matters for cameras, which cannot wait for slow air.

The price is paid only while the CPU is short: 15 new pictures a second, and a share of the slots as low as 69% on a clip with
many cuts. A smaller top picture would have cost every viewer on every machine.

Files are decoded half a second ahead on another thread, since interleaved sound makes pictures come in bursts. A restarted
head-end does not make the air wait for its first picture.

## A cheaper built-in picture

The first picture was ripples all over. With a still sky above them, one thread takes 25 ms a picture instead of 40. That is near
the floor: in a slower minute the new picture took 41 ms, a still one 35 and a flat one 23. While the city fills the cores, threads
hardly help (55 ms with one, 46 with four), so a saturated Xeon still repeats over a third of the pictures.

The outside checker then found that, while repeating, the base layer used only 76% of its slots. Finer ripples cured the top layer
but not the base, and a larger keyframe made it worse. The likely cause: libvpx sizes a keyframe from the average picture, which has
doubled, and then starves the pictures after it. So a hurried keyframe aims lower, a repeat counts as a step of refinement, and
the bytes of a repeat before a keyframe are no longer lost. Three ladders now stay above 80% at any share of repeats that I tried.

## Replay

A clip cannot make a keyframe on request. Jumping to the next group of pictures would send two bursts without the small pictures that pay
for them, so a clip simply has a keyframe every half second.

## Healing a replay

A replay stores each half second as it first encodes it, repeats and all. Release 0.2.0 (3cb89ac) encoded such a group again in
real time, at most every 2 s. But a machine that could not keep up the first time seldom can the second, and the log counted only
repeats as they were encoded, not as they were replayed. The table gives repeats in 10 s of a thinned ladder, out of 300 pictures. Two busy
loops for each core ran beside it at first, and the machine was shared throughout.

| retake | one core, busy for 30 s | two cores, busy for 60 s |
|---|---|---|
| In real time | 132 at first, 75 after 100 s | 117 at first, 111 after 120 s |
| Off the clock, a picture at a time (kept) | 135 at first, none after 30 s | 136 at first, none after 40 s |

The second heals even while the machine is busy, since nothing waits for it, and its work is bounded: each group once. A thread at
idle priority was not tried, because it could hold Python's lock while the head-end needs it.

Repeats are now counted from the bytes that go out, and the record marks each picture. A 25-a-second film has five pictures a second that
are not new and are nobody's fault, so those have a mark of their own.

## The rules in 0.5.0

| `--encoding` | Does |
|---|---|
| `live` | Encodes as it goes, which takes about two cores and 0.3 s. Feeds are always live. |
| `replay`, the default below 4 cores | Encodes a file's first 30 s once, and loops that. It takes 0.9 GB. |

An encoder that is short of CPU uses faster settings, then repeats up to every other picture, and then slows the air.

`run` takes up to five layers of at least 40 kbps each. The encoder aims for 84% of each layer's slots, which leaves room for bursts and repairs. All layers have one picture size:

| Picture | Least `mbps` of the base | Of the top layer |
|---|---|---|
| 1280x720 | 0.3 | 2.5 |
| 640x360 | 0.08 | 0.7 |
| 320x180 | | 0.15 |
| 160x90 | | |
