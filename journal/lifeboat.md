# The lifeboat

## The problem, and how big it was

Five swarm seeds and one outside seed broke promise 4, and I had been treating them one by one. So I first wrote
`benchmarks/disasters.py`, which draws only that kind of trouble in cities of 300 to 900. They were not rare cases:

| Seeds from 0, at 3209c03 | Runs | Over 3 s | Worst |
|---|---|---|---|
| reboot | 96 | 32 | 7.07 s |
| loss | 96 | 19 | 5.46 s |
| mass | 192 | 34 | 5.07 s |

The timelines shared one shape. A repair routes round what has been reported. The dark district's own failures are reported by
turns, a hop every 6 to 16 frames, and often only after a grace. So each repair uncovers the next, and each waits a lease of 0.5 to
1.2 s. No tuning of one stage gets five such rounds into 3 s.

## Options

| Option | Why not |
|---|---|
| Pace the repairs, and send deaths first | Tried before (failure-inference.md): 4.5 s became 3.7 to 5.0. |
| Start a repair that only adds slots without waiting for the lease | Gives up "one epoch everywhere", and the frame has few free slots. It shortens each round but not their number. Not built. |
| Keep a table on each relay's disk | An empty disk must meet the promise too. Not built. |
| **A plan that needs no knowledge: everyone sends the base layer** | It costs the upper layers, everywhere, while it runs. Built. |

I had assumed that it could not fit. But the turns already colour the whole interference graph, in 40 to 64 colours, and the frame has 112
stream slots. So most relays get two base slots. The first version took the 85 breaches above to 19.

## Getting it to the relays

Most of those 19 were relays fetching the lifeboat's table, hop by hop, since none can send before it has the whole of it.

| Table, at 900 relays | Packets | Result |
|---|---|---|
| Slots packed round the old plan's (still the fallback where not all fit) | 8 | 4 frames a hop; 19 breaches |
| Slots follow the turn, and the table says each set once; every other relay pushes backward | 4 | 2 frames a hop; 3 breaches |
| The same without the layout, for relays that have it (1a3f549) | 1 | mass 1165: 3.08 s to 2.02 s |

The one-packet table made whole-city blips 0.3 s *worse*: the front of the wave was blank, and had to ask. A relay that is still booting
now pushes the full form. I also thought of fixing the lifeboat's slots for ever and flagging it in the stamp. That needs no table at
all, but a head-end and a relay that disagreed about those slots would collide.

With the table quick, the clock became the limit (clock.md). Three keyframes a second, in place of two, gained 0.1 s, and cost the built-in picture 0.4 dB
for those seconds.

## When to launch

Each trigger is there because runs failed without it, and three were replaced.

| Trigger | Evidence |
|---|---|
| Many links break, and relays are stranded | Without it, 13 of 192 mass runs broke the promise, against 1. At 100 links a storm with 81 was dark for 3.06 s, so it is 40. |
| Many relays *return* (b7a52d2) | Removed in 09203e5. It made no difference to the breaches and cost 0.14 Mbps in mass runs. It also missed whole-city blips, where nothing is committed. |
| ...but back, where the lease is 1 s or more | The outside checker reconnected a district 66 hops deep. Eight repairs came first, and it was dark for 3.87 s. Removed again in e76da89, once the real cause was found (relighting.md). |
| Many relays say that they have *rebooted* | Blips: 4 of 96 over 3 s (worst 4.92) became none (2.09, on other seeds). |
| Half the reported links are poor | Removed. It could not tell 5% loss from 15%, and cut a steady 5% from 4 layers to 1. |
| The gateway's own count of loss | Replaced it. Its mean over links would let two bad links hold a healthy city in the lifeboat, so it is the best link's. That reads low, so the threshold is 11%. |
| A relay says that it is dark (152ee4f) | In mass 1131, 161 relays were dark for 4.6 s while the controller believed all was well. |
| ...but twice, if the lease is long | Once was enough to launch it in 2 of 96 *festivals*: a cut ring pauses the stream for 0.5 s and loses nothing. Now none does. |
| ...and only if it has had video | Swarm seed 140301 lit up slowly, launched it with nothing failed, and its booting relays switched late. |
| A quarter of the links are poor, and the loss has passed | After 10 to 12% loss, deaths took a second to be reported. Two runs went from 3.6 and 3.3 s to 1.7 and 1.1. |

At first the lifeboat was a kind of repair, and queued behind one of 300 rows for over a second. It now has its own process.

Two more delays showed only on fresh seeds. Epochs that changed nothing but parents each held the next one up for 20 frames, so they now wait.
And a hub's leaves, which never send, had been given their turns' share of the slots, leaving a deep valley one packet a frame to keep time with.

Steady loss, in a town of 400. Mean layers, and the share of relays dark:

| Loss | 5% | 10% | 15% | 30% | 45% |
|---|---|---|---|---|---|
| Before | 3.97, 0 | 2.07, 0 | 0.20, 82% | 0.03, 99% | not run |
| After | 4.00, 0 | 2.30, 0 | 1.01, 0 | 1.01, 0 | 1.01, 0.4% |

I had not set out to gain that: six neighbours sending the same packet are a better code than resending.

## What it costs

Everyone is on the base layer for about 2 s. It is launched in no generated festival, and in about half of the generated storms. On 48 storms of 30 s
the first version took the worst-served rate from 3.02 to 2.92 Mbps. Staying 0.5 s rather than 1, and asking for 20 stranded relays rather than one, won back 0.08 to 0.1.
The rate counts only if the promise holds, so wherever the two pulled apart I took the promise.

A lifeboat for just the dark district would spare the rest of the city. It would not help the worst-served access point, which is in that
district, and its table would not fit one packet. Not built.

## A bug found on the way

The lease was sized for the links that were up. If a deep branch came back while there was no majority to lengthen it, the stamps expired before its far end, and
it stayed dark under a plan that served it. The lease now covers the plan with every link up as well.

## What was left

On fresh seeds 4 of 1,536 disasters still took 3.1 to 3.5 s, all in rings or rivers of 900. I blamed the lease without tracing them, and
was mostly wrong: relighting.md.
