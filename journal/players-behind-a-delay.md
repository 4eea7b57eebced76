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
