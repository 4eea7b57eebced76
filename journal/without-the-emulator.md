# Nodes without the emulator

**Problem.** The hub gave the head-end and the controllers their time, the conductor gave each relay its configuration, and a shard was its radio. Nothing ran without those three.

All of this was measured in virtual machines, whose host took from 0 to 50% of each core in pieces of 2 to 9 ms.

## Never sending late

The village for 130 s, on three cores of an overloaded machine, one run each:

| Who checks the deadline | Packets | Overlaps | Least gap, of a guard of 820 µs |
|---|---|---|---|
| Python, at a real-time priority, just before `send` | 19,747 | 3 | −62 µs |
| An eBPF program on the interface | 22,067 | 0 | 65 µs |
| That, and again at the link's far end (a two-minute run with faults) | 16,370 | 0 | 721 µs |

`SO_TXTIME` with the ETF queue is the usual way, but this kernel lacks ETF. The relay uses the second row. What is left there is the host pausing a core between the gate and the timestamp, which no software in the guest can prevent.
So the trial's links add the third row, as a radio's hardware would. The capture therefore tests the plans, the clocks and the relays' own deadlines. A separate test shows that the relay's own gate drops a late packet.

I had guessed 20 to 30 µs from the slot's start to a hearer's timestamp. Under load the median was 85 µs with cold caches. Sending an expired packet first, which the gate drops, made it 65.
Giving relays a niceness of −5 starved the head-end on three busy cores, and was taken out. The share of late packets follows the share that the host takes: 1 to 2% on a calm machine, and 50% when it took half.
Past about a quarter every link is unusable, and the planner may then not route round a dead relay for a minute. So the test excuses missing video on a machine on which its own sleeps overrun, and never an overlap.

## Time through late packets

A packet is never early, so lateness does not average out, and it adds up along a path. The hearer takes off half of what is allowed, and adds that half to its bound in full at each hop. So the allowance follows from the mesh's depth.
A second timestamp in the next packet, as in PTP, would remove that term, but the header has no room. A packet can also be held up on its way in, so one is believed only if it keeps time with its sender's last.

## Whose time

| Option | Verdict |
|---|---|
| Follow the wall clock | A step back reuses frames, and a step in a gateway is taken for drift by every relay. |
| Count from each start | Frame numbers repeat under one key, so recordings can be replayed. |
| Copy the gateways' time | One wrong gateway would lead all, and a line's delay would go unseen. |
| Read the wall clock once, and act when a peer has named the same time (chosen) | One wrong clock cannot act. A head-end's start costs 0.3 s more. |

A restarted head-end waits out its predecessor's leases from its own first frame. With two clocks that needs a bound on both sides: gateways refuse feeds from over 0.2 s ahead, and a successor begins more than that past a gateway's report.

At first relays forgot the time only after 5 s without a gateway, and I expected them to be heard until then. But with such noisy readings they can fall silent much sooner. A gateway that restarted 2 ms slow went on the air before they had forgotten.
A relay now also restarts when the air contradicts its bound.

## Not built

Orders (`drain`, `guarantee`, `apply`) still go through the conductor. Two gateways that start together, with clocks between a guard and 0.2 s apart, both go on the air, and nothing notices.
