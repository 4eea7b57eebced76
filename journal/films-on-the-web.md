# Films on the web, whatever their server does

**The problem.** A film must lose nothing, and a live feed must skip what piles up. The server's stated length was the only sign of which was which (E1012), and only ranges let FFmpeg seek (E1031).

## Telling them apart

| Option | Verdict |
|---|---|
| The stream's own stated duration | Chosen. It gives a whole `WebFile`, with laps, a place for the standby, and resuming. The second connection is made while the first is held, since a camera may take one client. |
| Whether it outruns the clock | Chosen for what states nothing (`Headway`). It loses no picture, but has no place. |
| `Content-Disposition`, `ETag` or the name's ending | Not built. Cameras are called `stream.mp4`, and scripts send no such headers. |
| Asking twice, and comparing the first bytes | Not built. A server that keeps its last group of pictures repeats them too, and every camera would get a second client. |
| Making every first connection in Python | Not built. It would save a request, but move every camera off FFmpeg's lenient HTTP. |

A live MP4 has a duration too, that of the fragments read so far, and one whose first fragment is in its index even counts pictures. So the boxes are read, for `mvex`.
A camera whose stamps run fast looks like a slow film. The line is drawn at 1.5 times the clock, above 30 pictures stamped as 25.

An answer with neither a length nor chunks ends by closing, as a break does. So an end that comes before the stated duration is believed only when a second answer has it at the same byte.

## An index at the end

| Option | Memory | Disk | Each later lap |
|---|---|---|---|
| Download to a file | Little | The film's size, on a disk that the record needs, or in a `tmpfs` | At once |
| Let FFmpeg seek, by reading through | Little | None | Waits for a whole download |
| Keep only the index (chosen) | The index, at most 64 MiB, and 32 MiB of recent bytes | None | At once |

Only the last was built. Letting FFmpeg seek in every format would cost a download at each opening, since it looks at the end of MPEG-TS, AVI and fragmented MP4.
`RecentBytes` is now the one buffer behind `WebFile`, its index and `Tape`.

## The rules in 0.5.0

A live feed that falls behind skips ahead. A film on the web plays whole, and goes on from where its connection broke.
It counts as a film if its server states its length, or if it states its own duration. Its server need not take ranges.

- From a server that takes no ranges, an MP4 with its index at the end starts only once it has been downloaded whole. To go on after a break, any film from there is downloaded again up to that place. No disk is used.
- A film that states neither length nor duration, such as MPEG-TS sent in chunks, plays whole if it comes at its own pace or over 1.5 times as fast. It begins again after a break or a change of head-end. A live feed on `http` that begins with a burst of over 15 s is taken for such a film, and stays that far behind.
- A standby cannot seek in a film whose server takes no ranges, so it needs the time to read up to the place.
