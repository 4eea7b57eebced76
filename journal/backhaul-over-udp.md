# Backhaul over UDP

**Problem.** In the emulator a backhaul packet is heard exactly one frame and its link's delay after it was sent. On a real network the delay is unknown and uneven, a relay's process is sometimes late,
and a relay with no radio has no slot in which to ask whether its neighbour is a recording.

| Question | Options | Choice |
|---|---|---|
| When was a packet heard? | By the file's delay, or by its real arrival | By its arrival. With the file's delay, a link that is slower by 4 frames would always seem silent. The reading of the clock moves with the date, so it stays true. |
| How long is a repair on its way? | Twice the file's delay, or what is seen | The longer. A far end's packets are late by the whole round trip, since its clock lags by one way. With 60 ms that the file did not state, repeated repairs cost the last of three roofs a layer. |
| What time does a relay keep? | Each packet's, or the earliest | The earliest, less what drift could explain, and only from packets that bring a new stamp, so that time cannot go round a ring. |
| What of a frame that the process missed? | Skip it, or make it up | It makes up to 0.2 s of frames, but sends nothing in them. Sending would pass the link's rate, and a skipped frame would leave its order behind the clock. |
| How does a booted relay know the time is real? | The air's challenge, or a question and answer | The air's needs a slot and a clock that is good to the guard. Here a neighbour's answer names its frame, and nothing older is taken. |
| Several packets in a datagram? | Fewer system calls, but one loss takes several | One each. `import --over-ip` makes the packets large instead: frames of 25 ms and slots of 1,290 bytes keep the standard layers with 40% of the packets. |
| Should a relay answer to where a packet came from? | It would pass NAT | No. Whoever replayed a packet quickly enough could turn the stream on a stranger. |

Except for that of the repairs, the options that lost were reasoned about, and not built.

A relay with links of both kinds has the true time, so it gets inboxes before any stamp. My first version took that for 3 s with no word from a gateway, and restarted it for ever. A trial with a ring of backhaul and one radio link found it, and is now a test.

## What a packet costs

A relay's own loop was timed on a virtual network, on one core of a busy machine. It heard 674 packets a second and sent 1,712 to three others, at 5% loss. The figures are of one run each, and leave out system calls.

| | Cores |
|---|---|
| The radio's Python wrapping as it was written for the air | 0.162 |
| With a record's fields read in one call, no XOR of a single packet, and the key and the last stamp's bytes kept | 0.125 |

Those four were not timed apart. What is left is spread evenly: each call into compiled code takes about 8 µs to check its arguments, and the codec's dictionaries take as much again.
The compiled work itself is under 1 µs a packet. Getting near that took a codec in compiled code (relay-without-a-compiler.md).

[ip-links-as-they-are.md](ip-links-as-they-are.md) has what changed in 0.6.0.

## The rules in 0.5.0

| A relay that has | Needs |
|---|---|
| Only backhaul | No interface, root, real-time priority or right clock. A gateway's must be within 0.2 s. |
| Links of both kinds | `--interface`, and a wall clock as good as several gateways need, as from GPS. It stays off the air while that keeps another time. |

Each packet is one datagram, authenticated as on the air, and not encrypted. `setup` refuses slots that would not fit a path of 1,500 bytes.
A relay sends only to the addresses in its file, and never more than a link's `mbps`, counting 62 bytes of headers for each packet. It does not get through NAT by itself.
A link may be slower than its `delay_ms` says. Those beyond it then play that much later.
