# A backup source

## The problem

A camera that dropped left the city on a slate until it came back. A backup must be on the air within 2 s, and viewers must not notice
anything but the cut.

## Where to switch

The switch is between decoded pictures, before the one encoder. Nothing after it learns of a change, so no stream, sound track or
sequence number can break, and no keyframe is asked for. The price is that every live feed is decoded all the time. A file is read only
while it is on the air. I did not build a switch between encoders, or between compressed feeds: the first doubles two cores, and the
second must wait for the backup's keyframe, which is 2 s away with OBS's defaults.

## When a source is down

A feed is down once all that came from it has been shown, if its sender has hung up or has been silent for half a second. Counting the
silence from the last arrival, and not from the last picture shown, spends the wait while the buffer plays out. A sender that is killed
therefore costs no held picture at all.

A source that has failed must work for 5 s before it displaces one that works. One that has never failed need not, or every launch would
open with 5 s of slate.

The operator's choice only moves a source to the front of the order. A lock that held a dead source on the air would be one more way to go dark.

## A frozen picture

OBS goes on sending when its camera hangs. But a talk's slides are as still as a frozen camera, and cutting from them to "back soon" is worse
than missing a freeze. So a feed is frozen only if it moved in three quarters of its pictures for 2 s, and then stopped dead for 1 s in digital silence.
A frozen camera with a working microphone stays on the air.

Three clips were frozen after 6 s, at 30 and 15 pictures a second, and sent through x264 at 720p:

| The sender's encoder | Frozen after | Taken for frozen while moving |
|---|---|---|
| CRF 23 | 0.93 to 0.97 s, 6 of 6 | Never |
| 2.5 Mbps constant | 0.93 to 0.97 s, 6 of 6 | Never |
| 0.6 Mbps, a keyframe every 30 pictures | Missed in 4 of 6; the other two flickered | Never |

I had guessed that a still decodes as a still. A starved encoder keeps refining it and starts over at each keyframe: the median change between
pictures was 0.04 to 0.17 levels, where the test is 0.1. Means over blocks of 40 pixels separate the two better (0.02 to 0.07, against 0.76 to 2.0 while moving).
I kept the finer test, because block means would also average away a live camera's noise, which is all that tells an empty stage from a freeze.
It costs 0.2 to 0.5 ms a picture.

## Two head-ends

The standby drains and judges its sources like the active one, and only does not encode. Its failed sources are listed on the page, since
a standby without a camera is otherwise found out at the worst moment. The choice travels through each head-end's keeper, which holds it for the
next process, so a restart does not show a source that the operator had taken off.

docs/benchmarks.md has the times, by a viewer's clock.

## The rules in 0.5.0

A source fails when it sends nothing new for half a second, when its packets give no picture for a second, or when it freezes in silence for a second (up to 3 s if it is grainy).
The next then takes over without breaking viewers' streams, until the better one has worked for 5 s. A film loses nothing behind a slate: one on the web pauses for that time, and a file returns at once.
A film that only has a gap of its own returns with its next picture, whatever stood in for it.

A standby keeps to the other's place in a film or in HLS, also across discontinuities. Later starts pass over a source that is away so that a power cut cannot keep the show down.
