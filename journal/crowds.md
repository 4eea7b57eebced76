# Keeping a crowd away from the air

## The problem

40,000 viewers who were connected cost little. Their arrival took the air to 0.03 of real time, and after every relay was
restarted most of them never got back. Two things that viewers could load were on the air's path: the front port lived in the
conductor, and each viewer server shared an interpreter with its relay.

## The front port

| Design | Verdict |
|---|---|
| The whole page in another process, with a copy of all that the conductor knows | Not built. Every new fact on the page would need a message as well. |
| Several aiohttp processes on one port | Not built. A crowd that retries each second makes 40,000 requests a second. |
| One process that answers links with bare system calls, and asks the conductor the rest, with rests between | Kept (0c99686). |

The conductor's load is bounded by the rests, so it is not a matter of how fast the front is. An answer is never stale unless its
kind of request is past its ration: a cache with a fixed age would have shown an operator the state from before the action just taken.
At first `/status` queued behind the page's questions, and a mixed flood of 10,000 a second had a p99 of 0.97 s. With a lane
of its own and a shorter queue it is 0.22 s.

## The viewer servers

A lower priority for the viewers' thread cannot work: descheduled with the interpreter's lock, it stops its relay. So it had to be
a process. One for each relay would keep the cost that viewer-server.md found, of 900 cold processes each making the same WebM. One
for 40 relays (1376770) makes it once, after comparing the bytes that each relay handed over, so a viewer still gets only what its own
relay received.

That process outlives a relay. I had meant to make the return of a crowd quick, but now the crowd need not leave.

A server is no node, so its crash goes on record as a `kill` of nobody, which fails the audit. One that hangs cannot be told by the
clock from one that is starved, as it is meant to be. So it is judged by its own CPU time: 6 s without a turn of its loop.

## What a viewer costs

I expected the copy of the video to dominate, and tried `sendfile` from memory. On loopback, with 1,500 sockets:

| Bytes in a write | `send`, µs | `sendfile`, µs |
|---|---|---|
| 4,000 | 10 to 15 | 11 to 12 |
| 26,000 | 11 to 14 | 14 to 16 |
| 52,000 | 12 to 18 | 14 to 16 |

A write costs the same whatever it holds, so the only lever is to make fewer. That seemed to work against the other aim, no gap over
0.25 s, since gathering was part of the gaps: a keyframe takes up to 0.25 s to pass, a listener sleeps for 0.08 s, and gathering added
0.08 s. A pacer gives both (f7b8956). It keeps back pictures that came early, so each of six writes a second has something to send.

The gain is less than the halved writes suggest. With one relay, a core serves 7,900 to 10,000 where the old code served 3,600 to 4,600
on the same machine, though the old figure includes the relay and the arrivals. In lantern-bay, with 40,000 spread over 900 relays,
the servers take 7.4 cores and the relays about 3 more. In a server's profile the writes are only a third: the rest is
taking in each relay's copy of the video. Not tried: a relay sends a digest, and the bytes only when asked. A watched listener also still
wakes twice as often.

Whether the low priority helps is not shown. With 20,000 viewers on a machine whose host was short of CPU, three runs each gave factors
of 0.66 to 0.86 with it and 0.55 to 0.81 without, and gaps over 0.25 s were more frequent with it (91,000 to 107,000 against 38,000 to 73,000).

## Loss between machines

No separate machines could be had, so two network namespaces were joined by a program that delayed packets and lost 1% of them.
The city was old-town on 12 far shards, with a round trip of 17 ms to stand for 10 ms and a large city's work.

I blamed the false pauses on lost beats. They were the kernel's: with a timeout of 2 s an idle connection gets one keep-alive probe,
and ends if that is lost. An empty message twice a second took them from 7 in 20 s to none.

| Design, after that cure | Factor over the worst 5 s | Longest stall, s |
|---|---|---|
| One connection | 0.68 | 0.28 |
| A shorter timer for resending, with BBR, CUBIC or Reno | 0.75 to 0.78 | 0.08 to 0.10 |
| Empty messages behind each real one, so that TCP sees a loss early | 0.64, 0.76 | 0.08 |
| Two connections that carry the same | 0.998, 0.992 | 0.01, 0.04 |
| Two, and the shorter timer (kept, 7c10976) | 0.997, 0.995 | 0.02 |
| Three | 0.999 | 0.004 |

The machine was busy throughout, most for the first three rows. The empty messages were a scratch trial, and are not in the history.
No way of resending could have worked: 24 losses a second, each stopping every shard for more than a round trip, are more than the
pipeline can catch up. With packets of 1,500 bytes a frame's message is several packets, and two connections give only 0.83.

lines-between-machines.md has what replaced the two connections.

## A crowd that is refused

On real machines a restart of the air took 43 s. The front port answered 503 while the run started, 40,000 players asked again each
second, and their packets filled the air's machine's link, so that no other machine could finish joining. Refusing quickly was the fault.
The front port now knows every address from the cluster file, and past 200 refusals a second it sends players on to their relay's
server, which keeps them waiting (4fab5f5). The restart took 7 s.

A blackout of 15 s still locked up, at a factor of 0.03. Machines that seemed away under the flood had their viewers refused outright,
which fed the flood. They are rationed too now (4629c8a).

## A crowd that returns together

Players who froze together give up together. After a restart of the air, 40,000 came through its own front port in a second or two, just as the
run began to count. That is about 400,000 packets on the link that carries the frames and the beats. Five or six healthy machines were declared paused,
the factor was 0.15 to 0.2, and promise 4 was not shown, in three restarts of three. The front's process was not the limit, so no answer could be quick enough.

| Design | Verdict |
|---|---|
| Advise a name that covers the relay machines | It works, with freezes of 8.6 and 9.5 s, but only for those who follow it. |
| Keep viewers across runs, with their times shifted | Not built. A restart takes longer than the 5 s after which players give up, and two viewers' streams could no longer be compared. |
| Send waiting viewers a held picture, so that they never give up | Not built. It would remove the wave, but every viewer's log would then hide the outage. |
| Hold the air at frame 0 until the wave has passed | Not built. It does nothing for a wave after a blackout. |
| Accept slowly | Not built. The kernel has shaken hands and taken the request by then, which is half of the packets. |
| Past 8,000 connections a second, a socket filter drops the opening packet | Kept (578a10c). |

With it, a SIGTERM and a power cut of the air gave factors of 0.993 and 0.983, no false pause, and longest freezes of 11.0 and 12.8 s, against 12.2 and 13.3.
I had expected pacing to slow the return, but the choked link had been slower. The ordinary arrival is untouched, with 99% served in 0.25 s. The price is that
the filter cannot tell the operator from a viewer: `/status` took up to 2.1 s from another machine. No other rate was tried.

Dropping suits a crowd that is spread over a second or more, since each retry comes a second later. So in the same commit a server lets its players go over up to 3 s.
Its own gain was not measured, because the benchmark's players mostly give up first.

## Gaps

40,000 viewers saw 10,000 gaps over 0.25 s in half a minute. There were three causes.

- Nearly all were 0.33 s, two writes. The pacer kept just enough for the next write, and a write of early copies was of no use to most viewers.
  It now holds each picture until it is due by the latest one's measure (639980f).
- At 2,000 connections a server made its first collection of 200,000 young objects, which took over 0.1 s (31f48db).
- A write every 0.2 s leaves too little for jitter, so only a server with 5,000 connections uses it.

A profile of one relay's 3,000 viewers is 88% kernel, and two fifths of that is waking the viewer on the same machine. Sharing more work in
Python could not give a tenth. CUBIC in place of BBR gave about that much, and was left to the operator. A digest in place of each relay's
copy would save about 5% of a relay machine, by a watched relay's profile, and was not built.

## Ten cores

In every run the air lost about a second in its first four, while relays took twice their usual CPU. A sender thought in every frame
for 2.5 s after joining: 300 wakes a frame against 105. Half a second starts and reboots chains of up to 100 hops just as fast
(aa4d56d), and the air now loses 0.06 s there. Lower priorities for relays and the recorder, and 2 or 4 shards, gave 0.63 to 0.92 against
0.77 and 0.86, in two runs each. That is noise, so none was kept.

The target is still missed. On 9a3e3a1, with the rescue and the running search, one run gave 0.64: the air fell 2 s behind twice in
mid-festival, and relays averaged 5.3 cores where they had taken 3.9. I did not trace it.

## Two wrong answers

**"Copies differ".** A repeated picture is one byte, which names the layer to show again. The benchmark knew a block by its size and
time, so two viewers with different layers seemed to have different copies of one picture. No byte had been wrong.

**An epoch on the air 26 frames before its commit.** The controller sends a commit to the record before it acts on it, but the
conductor dated it on reading it, and a conductor that had been busy read the hub's frames first. Holding up its reader reproduced the
breach on the old code, by 131 frames. The record of the original run was not at hand. Dating by the frame in which the write was
*asked for* would have been simplest, and would have hidden an epoch that really ran early. So the member that wrote it dates it
on reading it back (3b5e7ef). Another member's date may be half a second late, and counts only if the writer's never comes.
