# HLS for televisions and iPhones

## The problem

Viewers got only VP9 in WebM. Many televisions and older iPhones play only HLS in H.264 and AAC. The air has no room for a second stream, so it must be made at each relay, from what that relay received.

## The options

| Question | Chosen | Not built, and why |
|---|---|---|
| What packages it | PyAV, in a process for each watched relay | MediaMTX, which lost as the ingest server (ingest.md), and does not transcode. The ffmpeg program, which the product does not otherwise need, and whose playlist would stand in an outage |
| How it is fed | As one more viewer, over a socket pair, so that a slow one loses layers by the rules for any viewer | An HTTP client of `/watch`, which would count as a viewer at one access point |
| Where segments are kept | The last 24, in the viewer server's memory | A folder, whose disk could freeze the server |
| How players are counted | A token in the address that the index gives out | By address, which a crowd shares |
| What survives a restart | Nothing: segments are numbered and stamped by the wall clock | Saved numbers |

## Players, under faults

On three roofs in a row, with a 1280x720 film, each player ran for 75 s. Meanwhile the middle relay was dead for 5 s, and the players' own relay for 14 s. Then the transcoder was killed, and then the viewer server.

| Player | Both relays' deaths | Transcoder killed | Viewer server killed |
|---|---|---|---|
| ffmpeg 5.1 | Goes on | Goes on | Skips three numbers, and goes on |
| GStreamer 1.22 | No stall | Stalls for about 1 s | Stalls for about 4 s |
| hls.js 1.7 in Chromium 156 | No stall | Stalls for 0.2 s | Stalls for about 4 s |
| The page, with Chromium's own HLS | No stall | Stalls for about 1 s | Stalls for about 4 s |

In the last 12 s of the run with GStreamer and the page, the air fell to 0.76 of real time. Both players were decoding on the cluster's three cores, on a machine that other work
kept busy, and I did not find which was the cause. It stayed at 1.00 in the runs with ffmpeg and hls.js, and with 200 players that only fetch.

## What went wrong

ffmpeg, GStreamer and Chromium all played the first version, and hls.js did not. AAC's first packet is stamped before the first picture, so it became a segment by itself. hls.js took that for
a stream without a picture. The packet is now left out, and the test checks the tracks and stamps of every segment, the first included.

## Cost

With five layers of a 1280x720 film, on three cores of a shared machine, in one run of 25 s each:

| Players at one relay | Wait for the first playlist | Transcoder | Viewer server | Lowest `real_time_factor` |
|---|---|---|---|---|
| 1 | 3.8 s | 0.47 cores, 118 MiB | 0.02 cores | 1.000 |
| 200 | 4.4 s | 0.48 cores, 123 MiB | 0.36 cores | 0.999 |

## One segment at a time

The design above gave each relay a transcoder with a stream's state. So a third relay got 503 on four cores, and each further quality would have been another process.

| Option | Verdict |
|---|---|
| One streaming transcoder for each quality, fed by whichever relay has most | A dark relay's televisions would play on from another's video. Not built. |
| **A segment is a pure function of a second's pictures** | Kept. Relays that received the same share it, any other gets its own, and a transcoder's death needs no discontinuity. |

A second of a 1280x720 film costs 0.33 s of CPU at the best quality, 0.13 s at `medium`, 0.07 s at `low` and 0.01 s as sound. Three things had to be made seamless without state:

- MPEG-TS's counters. Each stream is stretched to a multiple of 16 packets, which costs up to 45 kbit a segment.
- AAC. Its frames lie on one grid, and four are coded and thrown away before each segment.
- Opus. I gave it 0.27 s to settle, and a steady tone at 8 kbps was still a third wrong at each seam. With 1.5 s it is within a tenth.

The first measurement showed no sharing at all, which was [E1550](bugs/bug-E1550-televisions-lost-half-their-pictures.md).

**Offering qualities was not enough.** At 1.5 Mbit/s Chromium played 20 s in 20, but VLC went to the best quality and stayed there, and played 8.4 s in 15. FFmpeg and mpv never adapt. Since segments are interchangeable, the server now gives a lower one to a player that keeps falling behind. VLC then played 11.1 s in 12.
It goes by how far behind each request is. Timing a segment's delivery would be quicker, but a proxy's buffers hide that, and a player that reads at its own pace would look slow.

## The rules in 0.5.0

| Quality, at 1280x720 | Size | Stated Mbit/s | Made from |
|---|---|---|---|
| `medium`, with which players start | 640x360 | 1.2 | The layers within a quarter of the top rate |
| `low` | 320x180 | 0.5 | The base layer |
| `sound` | | 0.2 | The base layer |
| `live` | 1280x720 | 6.5 | Every layer |

A player that adapts chooses among them. One that does not, and falls 3 s further behind, is given the next lower quality in place of its own, and is tried higher again after 10 to 160 s. `/hls/AP_ID/medium.m3u8` spares it the stalls at the start. Notices and captions are WebVTT subtitles. Any site's page may load the stream.

The first playlist takes about 4 s, and players are at least 3 s behind the viewer's page. In an outage the last picture is held.
The playlist lists 12 segments of 1 s, and each can be fetched for 14 s after it has left the list. At the show's end the playlist gets `EXT-X-ENDLIST`, and `index.m3u8` answers 410, for the 3.5 s that the server stays.
If a transcoder or the viewer server dies or is stopped, the same playlist goes on.

A *transcoder* makes a segment only for a player, and once for all of a viewer server's relays that received the same. A server runs up to one for every two cores, at the lowest priority, and ends each after 10 idle seconds.
