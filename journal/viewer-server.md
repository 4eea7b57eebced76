# Serving viewers from inside a relay

The server has since moved to a process of its own; see crowds.md.

**Problem.** The server lives in each of 900 relay processes, and the whole air waits for the slowest relay's answer. It must cost
nothing until someone connects, and 300 viewers must not hold up a frame.

## Its own thread, or the relay's loop

Both were built; the loser is `SameThread` in commit cfa2490. `benchmarks/viewers_one_relay.py`, five layers each, on a busy machine:

| viewers | own thread: answer p99, worst (ms) | cores | relay's loop: p99, worst | cores |
|---|---|---|---|---|
| 0 | 2.6, 6.7 | 0.026 | 3.1, 5.2 | 0.028 |
| 1 | 2.7, 5.6 | 0.055 | 2.9, 5.8 | 0.044 |
| 300 | 1.5, 8.2 | 0.29 | 4.9, 12.8 | 0.26 |
| 300 again | 2.5, 5.8 | 0.29 | 4.7, 11.7 | 0.28 |

With its own thread, a crowd does not show in the relay's answers, because every send releases the GIL. On the relay's loop a keyframe for 300 took
more than a frame. The thread costs a hundredth of a core for each watched relay, and was kept.

**What I had not expected:** the first viewer of a relay costs about as much as the next 35. A process that wakes 30 times a second
runs cold: joining, hiding layers and muxing took 460 µs a picture, and 240 to 370 µs after some copies were removed. So a long tail of
lightly watched relays is the expensive crowd, not the 300 at one. The bit-level walk of VP9 headers is done once, at the head-end,
for the same reason.

Waking the thread from inside the relay's step let it take the GIL before the radio had its answer: one viewer raised the median answer from
0.43 to 0.57 ms. Now the thread is woken after the answer, and joins only the layers that someone watches. The median is the same with viewers as without,
and the first viewer costs about 0.015 of a core instead of 0.03.

## One format

Players and the page get the same WebM, stamped with air time, so one copy serves everyone and any two viewers' bytes
can be compared. It had one cluster a picture until Firefox turned out to reject those once there is sound; now a keyframe opens one.

I planned WebCodecs alone. But browsers offer it only to localhost and https, and a phone that has joined an access point has neither: the
page would have passed every test and failed every real viewer. So it falls back to Media Source Extensions, at about 300 ms more delay. The tests
reach that path by giving loopback another host name.

## Slow viewers

The measure is the time for which a socket has been backed up, not bytes, so it holds at any rate. `TCP_NOTSENT_LOWAT` keeps the kernel from
hiding seconds of video. Buffers further along still can, so the page also watches how long after the relay sent them its messages come
(viewer-page.md). It cannot use the pictures' own times for that, because slow air looks the same.

## Four thousand viewers

`benchmarks/viewers.py benchmarks/cities/lantern-bay.json --seconds 12` on 32 cores, live encoding: 4,000 viewers arrive within 10 s at 1,078
access points. Most watched relays have only a few viewers, so I went after the cost of a wake rather than the cost of a byte (649e918):

- A watched relay stays on its bare epoll loop. Before, its first viewer moved it onto asyncio, beside the server's own loop.
- The relay rings the server's thread through an eventfd, once the radio has its answer, and collects viewers' counts at the same moment.
- A sleeping relay gets several pictures at once, and now sends them to each viewer in one write.
- The threads take turns at the interpreter every 0.5 ms, not 5, and the server's thread is scheduled as batch work.

They went in together, so I cannot say which counted most. The only comparison with the code before fell on a virtual machine whose host was
short of cores. Relays took 22.5, 21.1 and 15.5 CPU seconds per air second before, and 19.3, 10.2 and 11.3 after, but those follow the time lost
to the host as closely as they follow the code. No run there reached real time (0.20 to 0.80). **So the gain in CPU is likely, not proven**, and the
old code was never run on a quiet machine. What is certain is memory: 7.7 to 8.0 GB before, 7.2 to 7.4 after.

**What I had not expected:** a relay's first viewer costs it about 11 ms of CPU, 750 page faults and 3 MB, since it touches, and so copies, the
parent's pages of asyncio and aiohttp. That is most of what a crowd adds to the city's memory. Serving 20 requests in the parent before forking
brought it to 8 ms and 2.3 MB, which did not pay for running a server in the keeper. That was a scratch trial, and is not in the history.

## Forty thousand, and those who stall

`benchmarks/viewers_one_relay.py`, with 1 to 5 layers in equal shares, on a busy machine:

| | cores for 30, 300 and 900 viewers | MB for 950 who never read |
|---|---|---|
| Before (db717ef) | 0.072, 0.26, 0.53 | 503, all kept |
| Now | 0.059, 0.14, 0.28 | 24, all kept for the next connections |

Viewers at the same place in the stream share one piece of work and one `bytes`, and a crowd gets three pictures in each write. These went
in together. An asyncio transport copies what a socket does not take, so streams now bypass it and queue references. That left 100 MB, which I
had not expected: each newcomer's first 0.3 s was still joined for it alone.

A cap for each address would refuse a crowd behind one access point's NAT, so a full relay takes a place from the address that holds most.
A hog behind the same NAT as the crowd cannot be told from it.

## The first picture

A newcomer needs a keyframe, and there is one a second. Holding the whole last second in every relay would start everyone at once, but would cost
about 0.4 MB in each relay that nobody watches, and leave a player up to a second behind for good. Holding only the base is cheap, but a player
would open its window at the smallest size. I built neither. Those who wait longest have only just missed a keyframe, so a relay that is already watched keeps
its pictures for 0.3 s after each one (e71c5b5). On a quiet machine:

| | first picture p50, p99 (s) | real-time factor | PSS (GB) |
|---|---|---|---|
| wait for the next keyframe | 0.51, 1.02 and 0.50, 1.02 | 0.973, 0.994 | 7.19, 7.14 |
| start from one up to 0.3 s old | 0.25, 0.95 twice and 0.25, 0.96 | 0.993, 0.996, 0.995 | 7.24, 7.23, 7.18 |

I had thought that the 1.2 s target needed this. It did not: the long waits seen before came from slow air. It is kept because it halves the
median. The 99th percentile hardly moves, since it is made of each relay's first viewer, for whom nothing is held. In the run of 0.973, the air's first
two seconds had 92 and 108 frames and all the rest 100; I did not find the cause.

The reassembler keeps payloads by reference until it hands them over, so even the first viewer can have a keyframe that was already arriving.

## The picture that jumped

The small-screen test twice read the bar code as 16384 under load, and got a guard against a moving page on a guess. The guess was
half right, but the fault was the page's. It was centred, so when the reason under the picture went from two lines ("Waiting for the mesh…",
stale for 0.3 s after the first picture) to one, the picture dropped by 10 pixels. A screenshot measured before that and taken after reads a row
10 pixels too high, and there a lantern gives exactly 16384 in ticks 8 to 16. The race itself did not recur in 76 tries on one loaded core;
the number and a log of the stage's position are the evidence. The page is now laid out from the top, keeps two lines for the reason, and does not
say that it waits for what it is showing. The guard is gone, and a test holds the picture's place.
