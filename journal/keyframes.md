# How large keyframes are, and when they come

**Problem.** A keyframe is where a layer's quality is cheapest to buy, and it is also what every repair waits for.

## Size

VMAF at the ladder 1, 2, 2, 4, 3, with each layer's keyframe taking this share of the second's bytes:

| shares, base first | layer 2 | layer 4 | layer 5 | layer 5, dog clip |
|---|---|---|---|---|
| 0.17 in all | 72.4 | 90.6 | 92.4 | 93.3 |
| 0.17, and 0.28 in the top only | 71.9 | 90.5 | 92.6 | 93.6 |
| 0.17, then 0.24 | 72.6 | 91.2 | 93.1 | 94.6 |
| 0.17, then 0.28 | 73.0 | 91.3 | 93.3 | 94.9 |
| 0.20, then 0.27, at most 18 steps finer than its neighbours (kept) | 73.6 | 91.7 | 93.5 | 95.0 |

On the dog clip that range is the difference between x264 at about 3.0 Mbps and at 3.8. I had hoped that the top layer alone would do. A share of 0.3 scored 95.4,
but queued for 0.33 s. With 0.24 in every layer, simulated pictures failed the test that a hole filled after 0.55 s costs nothing. So the base keeps a
smaller share, and a keyframe that someone has asked for takes only four pictures' bytes. Upper layers now finish about 0.07 s after the base, so a relay's waits
for them rose from 0.4 to 0.5 s, and from 0.08 to 0.12 s after a long outage.

## Interval

Two seconds would add 8 points to the base and 0.6 to the top. But a new viewer would wait up to 2 s, and a restarted relay up to 2.25 s of its 3. That is
arithmetic; I did not run it in the mesh. It stays at one second.

## A repair's keyframe

The head-end used to ask when the epoch started, and the encoder then kept 7 pictures from its regular keyframes: up to 0.23 s of waiting on a target of 0.6.
But the start is known a lease ahead. Since b9dda53 the request names its tick, and the regular keyframe gives way. The start-up keyframes and the
second one for late joiners became plain requests in the same schedule, which removed the head-end's own three timers.

## The rules in 0.5.0

A viewer can lose layers at any picture, but gains them only at a keyframe. One comes every second. Extra ones follow each plan that brings some relay a layer, and come throughout a rescue, and while a short delay meets lossy links.
