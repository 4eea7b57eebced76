# Players behind a delay

A relay that has been dark starts sooner than the delay, and then hands pictures over at 0.91 of real time for up to 23 s. The page slows down with it. A player cannot.

## How it was seen

`benchmarks/players.py` plays a film that flashes and beeps every second, on a small running cluster, and reads the screen and the loudspeaker. The player's own relay is restarted.
These are the 26 s that begin 6 s after that, once each, on three cores of a busy machine.

| Player | Before | After |
|---|---|---|
| mpv | 2 pauses of up to 1.36 s; 2.64 s of silence | No pause, no silence |
| ffplay | 40 silences, 1.84 s in all | One of 20 ms |
| VLC | Not measured | No pause, no silence |
| The page in Chromium, which was not changed | | One silence of 30 ms |

## The options

| Option | Verdict |
|---|---|
| Hold a player back once, for the whole delay | Adds 2.3 s to the outage, which breaks promise 4. |
| Stretch only the stamps | A player goes by its sound, and plays that end to end. Not built. |
| Stretch the sound properly | It needs a decoder, a filter and an encoder for each easing relay, and after a disaster that is every relay. Not built. |
| **Stamps that say when a picture is due, and a packet of sound twice for each 20 ms gained** | No decoding, and viewers at one relay still share their bytes. Nobody has listened to it: a repeated packet should sound rough. |

The stamps had been shifted for every client by what a relay skipped, for good. `benchmarks/watchers.py` found that at once, as 14 copies that differed: a stamp no longer named a picture.
0.3.0 promises air time to programs, so now only known players get other stamps, and theirs return to air time at the delay.

## HLS after a viewer server's death

One kill was not enough to show it, since the successor listens within milliseconds. Three ffmpeg and three mpv were run through each fault.

| Fault | Ended, before | After |
|---|---|---|
| Killed once | 0 of 6 | 0 |
| Stopped, and so replaced | 6 of 6 | 0 |
| Killed three times | 6 of 6 | 0 |

Both end at the first refused connection. The listeners now wait unread in a socket pair that the launcher holds. If the launcher listened itself, it would hold a descriptor for every relay,
and could not keep a port that was taken at the start and came free later.

## Layers that flickered after a start

On old-town-fair a real viewer at a restarted relay counted 15 layer changes. The relay started with 0.15 s in hand, and repairs of upper layers took up to 0.6 s.
I simulated each city's weather with twelve restarts, and took those relays' next 15 s. Rates are of whole layers, darkness included.

| Changes, mean and most; mean Mbps | old-town-fair | old-town-real |
|---|---|---|
| As it was | 4.7, 17; 5.28 | 5.5, 12; 2.82 |
| A layer rises only if it was in time for the last second | 4.1, 11; 5.21 | 4.8, 10; 2.70 |
| The same for 2 s | 4.0, 11; 5.14 | 4.8, 10; 2.58 |
| Start with 0.5 s in hand | 1.3, 7; 5.55 | 0.8, 5; 3.39 |
| That and the first hold | 1.3, 8; 5.47 | 0.8, 5; 3.36 |

Holding layers back was my first guess, and only cost rate. Waiting gains both, and costs 0.35 s of outage. So a relay waits only if one of its links loses packets, and never past 1.5 s of darkness.
That form, on a later commit, against no wait:

| Restarts | old-town-fair | old-town-real |
|---|---|---|
| The same twelve | 5.0 changes to 1.0; 5.14 Mbps to 5.55 | 1.8 to 0.9; 3.61 to 3.58 |
| Twelve others | 4.7 to 0.9; 5.24 to 5.51 | 4.8 to 4.0; 2.70 to 2.93 |

The worst relay still has 6 to 10 changes. One that has been dark or paused for longer gets no wait, and can flicker as before.
