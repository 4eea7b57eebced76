# Ingest from another machine

## The problem

OBS users expect a server and a stream key. FFmpeg's RTMP server does not refuse a wrong key, and hears one caller at a time, so anyone
who connected could send the city's video, or just hold the port. 0.2.0 therefore listened on loopback only, behind an SSH tunnel.

## The options

| Option | For | Against |
|---|---|---|
| A media server beside the head-end | Every protocol, well tested | Another program to fetch and supervise, and another hop that can freeze |
| A gate in front of FFmpeg's server | FFmpeg keeps the protocol | The key comes after the handshake and several commands, so the gate is most of a server |
| An RTMP server from PyPI | Less code here | The three that I found were last released in 2024 or before |
| A server that can only take a stream | It bounds what a stranger may cost | 340 lines to keep |

I first built only the last. It turns RTMP's messages into FLV for FFmpeg to decode, and no byte gets that far without the key. A stranger has 16 KiB and 10 s, and
the 33rd displaces the oldest, so idle connections keep nobody out.

The FFmpeg in PyAV's wheel is built without SRT. libsrt's C interface is small, and comes with a distribution's FFmpeg or OBS, so it is called through ctypes where
it is installed. It starts a thread that would not survive the head-end's fork, so the check at launch only loads it.

## MediaMTX was tried, and lost

Testers, which are models, found four faults in these servers (E88 to E91), and each next encoder might find another. conda-forge has MediaMTX 1.17.1,
so I put it behind `listen:rtmp` and `listen:srt`, read by RTSP on loopback: paths/mediamtx-ingest.patch. I expected it to win. It has every one of the four faults too.

| | Own servers, 0.3.0 | MediaMTX | Own servers, mended |
|---|---|---|---|
| Aggregate messages | Dropped | Hangs up: "invalid message type: 22" | Play |
| AMF3 commands; an AMF0 date | Ignored; refused | Hangs up on both | Play |
| `FCPublish`; a second `publish` | No answer | No answer | Answered |
| A long timestamp left out of later chunks | Hangs up | Hangs up: "type 2 chunk without previous chunk" | Plays |
| `srt://HOST:PORT?passphrase=KEY`, as documented | Plays | Refused, for want of a stream id | Plays |
| SRT's latency, set at the head-end | Refused | It has no such setting | Works |
| The testers' four scripts | 0 pass | 0 pass | 4 pass |
| First picture, from an RTMP sender's start | 0.27 s | 5.10 s | 0.30 s, on a busier machine |
| Delay from that sender to the head-end's encoder | 0.26 to 0.27 s | 1.10 s | 0.30 s, likewise |
| Arm | Runs | No build in Debian, or in the conda-forge that I could search | Runs |

The two timings are of three runs each, with a 320x180 picture that shows its own number and a keyframe every 2 s. MediaMTX studies a sender's tracks for 2 s before
it serves them, and a reader then joins between keyframes. A better reader might cut its delay, but nothing outside it can mend the other rows. So the patch stops short of
fetching it. The project's own tests could not judge it, since they look for the listener inside their own process.

## SRT's latency

On a line with a round trip of 200 ms and 5% loss each way, a viewer's share of a steady tone that was missing, in one run of 15 s each:

| Setting | Missing |
|---|---|
| libsrt's 120 ms | 4.5% |
| 120 ms, never giving up on a packet (`SRTO_TLPKTDROP` off) | All: in both of two runs no picture came and ffmpeg failed. I did not find out why |
| 1 s | 0% |

I had hoped for the second, which would need no number. The default is now 1 s. That delays a sender in the hall by 0.9 s more than it needs, which `latency` takes back.

## One sender at a time

A read timeout was the old way to be rid of a hung sender. It also hung up on one that was only paused, which then exited. Now a silent sender keeps its
connection for as long as it likes, and loses it only to a newcomer with the key. A sender that is live cannot be displaced, even with the key.

## What was tried

| Sender | RTMP | A wrong key | SRT |
|---|---|---|---|
| ffmpeg 5.1 | Plays | Exits with an error | Plays; a wrong passphrase is refused |
| OBS 29 | Plays, with sound | Logs "the stream key is wrong" | Plays, with sound |

The ffmpeg relay in docs/video.md fed two listeners. While one was away for 6 s the other lost no picture, and the first had pictures again within a second of its return.

## A wrong guess

I first kept a `+` in an SRT passphrase. ffmpeg reads it in a URL as a space, so the same URL at both ends did not match. It is now read as ffmpeg reads it,
and the manual asks for letters and digits.

## The rules in 0.5.0

The default or largest picture is played with its sound and its text subtitles, and the log names any other tracks. The page and the log name a URL by its host and port, since the rest may hold a password.

- A feed of slides lags by its longest pause, and its sound breaks when that pause first comes. Send slides at a constant rate.
- A feed that the machine cannot decode in time loses pictures, and is reported as lossy.
- Of sound whose channels have no known layout, the first two are played.
- A head-end that starts after a live HLS stream has ended loops what the playlist still lists.
