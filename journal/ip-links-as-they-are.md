# IP links as they are

**Problem.** The README says that any IP network can carry a show, but backhaul had been tried only on links with no queue, no reordering and little delay. A tester put real roofs on delay lines with queues, and eight scripts failed (W2031, F2042 to F2046 and part of W2020). Most had one cause: backhaul took its time and its leases from the mesh file's `delay_ms`, by rules that were made so that radios do not collide.

The figures from the *virtual town* are from `tests/standalone/ip_town.py`. That runs the real roofs' loops, a head-end and three controllers on a virtual clock, over wires with delay, jitter, reordering, loss, a queue and a model of CUBIC.

## Measuring a link

Each packet echoes the newest frame that its sender has heard from the other end, and how long ago, as RTCP does (`protocol/mac/transit.py`). The echo takes the header's field for the oscillator, which backhaul never read. So it costs no byte, and 0.5.0 reads such a packet as before and answers with no echo. The emulator's backhaul and UDP call the same code to measure and date a packet, and the same relay code acts on it.

## What time a roof keeps

| Option | Verdict |
|---|---|
| The sender's frame plus the file's delay, as in 0.5.0 | An overstated delay puts the clock ahead. Round a ring it gains that at every turn. |
| The sender's frame, with no allowance | It can never be ahead. But with a delay that is rightly stated, relays would no longer switch in one frame, and would play later than promised. |
| Half the measured round trip | A queue on the way back at boot puts the clock ahead. It would also darken a path with no stated delays that is longer than `--delay`, which plays today because its clocks lag. |
| **The lesser of the file's delay and half the quickest round trip** | Chosen. A wrong file can only make a clock lag, which costs nothing but a later picture. |

The first is measured, and the two others that lost were only reasoned about. Links that are slower one way can still gain time round a ring of three, and a roof can be left ahead when the earlier of two gateways dies. So no link that has lately been first with a stamp may find the clock further ahead than its round trip. The clock does not step past that, and runs up to a tenth slow once it has been past it for 2 s. A roof used to have two clocks, the radio's and the relay's, each with its own filter. The radio now follows the relay's.

In the emulator a link takes just what its file says, so its packets are exact readings, and the allowance is not computed there.

## What a lease guards on backhaul

Nothing can collide there. My first version therefore dropped the lease altogether. That was wrong, as I found by reading the audit: a relay that was drained while it was cut off would pass video on for a few frames as it came back. So the rule is that video goes on while new stamps of the relay's own epoch keep arriving, however late they are. Leases on the air are unchanged, and so are `Lessor` and `Leases`. The switch model now also has beacons that cross backhaul and arrive in any frame, and outlets that hear any stamp.

This lets video on backhaul lag a switch by as long as the stamps take, which promise 1 allows a relay that missed one. The outside checker forbade lagging video anywhere. It now forbids it on the air, and on backhaul unless the sender was hearing that epoch and no newer one.

Radios behind slow backhaul do need a longer lease. So senders report a link's real delay, and the leader adds what the quickest way to a radio takes beyond the file, up to the delay and at most 2.5 s (`controller/late_stamps.py`). Trials of a `drain` or `apply` go by the same figures, which reach them in the plan's conditions (`controller/lateness.py`).

## Backing off

The far end calls a link overrun when its queue has grown by a tenth of the delay, and says what got through, now in bytes. A step of the delay is not a queue, and nor is a queue on the way back. At first only a frame's first packet counted as an echo. On a very thin link those come so far apart that its queue passed for a series of steps.

A download was the hard case. Its queue overflows every ten seconds or so, and a repair needs two trips through it. Each figure is the longest starvation in 60 s of the virtual town, with a download on 10 Mbps.

| Sender | Queue of 1.2 s | 2 s |
|---|---|---|
| Backs off and probes, with no copies (the download's slow start overshoots) | 6.8 s | 7.4 s |
| Keeps the layers that fit, with copies of the base where the last report leaves room | 1.5 s | 3.4 s |
| The same, trusting the greatest report, and with no rescue for video that is late but in time | 1.3 s | 2.0 s |
| **Only the base and its copies while the queue is long, and no probe** | 1.2 s | 1.6 s |

The first row's download had no HyStart, which I added afterwards because Linux has it. Without it the link loses about half its packets for some 4 s, so it is not usable then, and the last design still starves for 6.9 and 7.2 s. The wrong guess was that a report of what got through measures the link. Behind another's queue it measures only what we sent, so the sender lowered itself step by step, and then had no room for copies. Its own probes also tipped the full queue over. The last design is the simplest, and viewers' layers no longer flap. It gives up the upper layers for as long as the download lasts.

## A link that is too thin for the base layer

Small packets get through such a link, so it loses only 12 to 18% of packets, which a usable link may. Counting bytes does not tell the two apart either: 0.24 Mbps reads as 26% by my estimate, and a usable 20% as 29%. So any loss on a link that carries only the base makes its sender test it, by padding it to four times the base for a moment. Plans go on sending the base to a link that fails, since one that carried no video could never be seen to recover.

## Results and costs

`tests/standalone/ip_weather.py` draws a town of eight roofs from a seed. It has two gateways whose clocks are up to 0.19 s apart, and links of up to 150 ms that the map omits or overstates, with jitter, reordering, loss and queues of up to 2 s. Three changes follow: a download, a thin link, a step of delay or a one-way cut. On seeds 101 to 112 the longest starvation was 1.9 s, and with nothing failing every roof had every layer. Of seeds 1 to 12, two lacked a layer for a moment 10 to 15 s after the start, while roofs were still easing back to the delay. The stories now wait 20 s for that.

After F2562 was mended, seeds 201 to 236 were played. None broke a promise or lacked a layer with nothing failing. Three starved a roof at all, for 0.7, 1.0 and 2.7 s. After [F2761](bugs/bug-F2761-copies-stop-behind-a-download.md), seeds 301 to 312 did as well, and two starved a roof, for 1.7 and 2.2 s.

Before that fix, a download with no HyStart starved roofs for 2.0 to 5.0 s behind a queue of 1.2 s, and for 8 s behind one of 2 s. The link then loses over half its packets for seconds on end, so it is not usable, and a repair would come too late. Always sending four copies of the base layer gave 2.5 to 5.0 s and 3.9 to 6.1 s, and would keep a thin link's own queue from draining. It was left out.

In the real download's script the queue dipped under the threshold, a probe passed, and layers came and went. A probe now waits 8 s after the queue was last long. The roofs behind then keep the base layer and 99% of pictures.

| A relay that feeds three in the virtual town, at 5% loss, in three spans of 20 s | Before | After |
|---|---|---|
| Cores in its own loop, without system calls, on a busy machine | 0.026, 0.029, 0.029 | 0.028, 0.033, 0.031 |
| Mbps on a link, both ways together | 5.77, 5.79, 5.78 | 5.88, 5.90, 5.88 |

I take the extra 2% to be the tests of lossy links that carry only the base layer, but did not measure it apart. A thin link's layers are now counted by bytes, so one that carried a layer only because the picture was easy may now carry one fewer.

An upgrade from 0.5.0, one node at a time and back, passed with these changes. So did 64 small simulated cities with backhaul and maintenance. `compare` was not run.

## The 200 relays that lacked a layer

The benchmark's own mesh of 200 was played in the virtual town, where nobody is short of CPU. From 12 to 20 s after the start no roof lacked a layer, before these changes or after. From 4 to 12 s, 192 and 56 did, while they eased back. So the roofs' logic does not by itself cause a lasting shortfall, and real processes have since shown one only when their machine was full ([backhaul-capacity.md](backhaul-capacity.md)).
