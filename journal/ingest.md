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

I built only the last. It turns RTMP's messages into FLV for FFmpeg to decode, and no byte gets that far without the key. A stranger has 16 KiB and 10 s, and
the 33rd displaces the oldest, so idle connections keep nobody out.

The FFmpeg in PyAV's wheel is built without SRT. libsrt's C interface is small, and comes with a distribution's FFmpeg or OBS, so it is called through ctypes where
it is installed. It starts a thread that would not survive the head-end's fork, so the check at launch only loads it.

## One sender at a time

A read timeout was the old way to be rid of a hung sender. It also hung up on one that was only paused, which then exited. Now a silent sender keeps its
connection for as long as it likes, and loses it only to a newcomer with the key. A sender that is live cannot be displaced, even with the key.

## What was tried

| Sender | RTMP | A wrong key | SRT |
|---|---|---|---|
| ffmpeg 5.1 | Plays | Exits with an error | Plays; a wrong passphrase is refused |
| OBS 29 | Plays, with sound | Logs "the stream key is wrong" | Plays, with sound |

The ffmpeg relay in docs/sources.md fed two listeners. While one was away for 6 s the other lost no picture, and the first had pictures again within a second of its return.

## A wrong guess

I first kept a `+` in an SRT passphrase. ffmpeg reads it in a URL as a space, so the same URL at both ends did not match. It is now read as ffmpeg reads it,
and the manual asks for letters and digits.
