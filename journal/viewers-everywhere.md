# A viewer at every access point

## The problem

With one real viewer at each of lantern-bay's 2,400 access points, the relays and their servers took about 9 more cores. Two are allowed.

**The roofline.** 900 relays hand over 0.5 GB a second, and the viewers take 1.3 GB. From cold memory a copy runs at about 5 GB/s. The least is a copy into the kernel, one out and a comparison, or 0.3 cores,
and 14,400 writes a second of 15 to 25 µs, or 0.3 more.

The old path was far from that in three ways.

- Each relay took the prefixes out of 150 layers a second, in four copies each, and then copied them twice more into a message.
- Each server worked out every picture's stamps again for each of its 40 relays.
- A server with 100 viewers was below the limit for a crowd, and wrote 16 times a second. With its relays' messages and timers it woke about 1,000 times a second, each time with cold caches.

## The options

| Option | Verdict |
|---|---|
| The server reads the video from the shard's memory, and the relay sends only numbers | Not built. It is the cheapest, but viewers would no longer get the bytes that their relay heard, and a shard may be on another machine. |
| The relay forwards its inboxes, and the server finds the pictures | Not built. The server would repeat the work of each of its relays. |
| **The relay sends slices of its inboxes in one `sendmsg`. The server compares them with the first copy, and unpacks only that.** | Kept. |
| **A picture remembers what each place in the stream is sent** | Kept. Relays that share a picture share that too. |
| Writes of the same five pictures at every relay, so that whole writes are shared | Not built. A page's message says when it was sent, which differs from relay to relay. |
| A relay's line is read only just before a write | Not built. 0.2 s of video can overfill the socket, and the relay sends the rest only at its next wake. |
| **Lines are read, and viewers written to, on one beat of 1/30 s** | Kept. It adds up to 33 ms to a picture's way. |
| **A crowd begins at 20 viewers, not 200; a relay with none has no timers** | Kept. |

## What they gave

They went in together, since the line's format ties the first two to each other, so I cannot say what each gains alone. The old path was not measured again either: the 9 cores are from the issue.

**Whether they are enough is not shown.** The machine at hand lost up to half of its time to its host, and ran the city at a quarter of real time. The 24 servers then took 0.8 to 0.9 cores by the wall clock, for
every viewer but only a quarter of the pictures. No copy differed, and no picture was missing. I first reported 0.85 cores for each second of air. That was wrong: the viewers leave by the wall clock, so they had seen only a quarter of the run.
