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

## The rules in 0.5.0

### The trial

`trial` starts 12 relays, a head-end and three controllers, each in its own network namespace. Their links lose 5% of packets. Relays' clocks start up to a day apart, and drift by up to 100 ppm.
ffplay plays at the far end, and halfway through a relay on its path is drained and undrained, and then one is killed. Give it a mesh file to try your own, or `--over-ip` for IP links in place of radios.

It then looks in the captures of what the links carried and of all that relays sent, `trial/air.pcap` and `trial/sent.pcap`, for interfering relays that overlapped. That search reads only the kernel's timestamps and the senders' addresses.

### Setting up

`systemctl reload` of a running unit does what `prepare` does. A later `setup` leaves a removed roof's files. Giving `--new-key-at` the same time again keeps its key, and an earlier time withdraws the later key.

Plans for two meshes may collide. So after a `setup` with another mesh, or another number of head-ends or controllers, the first plan waits until every head-end and every gateway that stays has restarted, no gateway or head-end still dials with old files,
and 11 s more have passed. The controllers' logs say for whom. If that machine is lost, run `setup` without it. Once most controllers have been replaced together, a lost store also waits for every head-end and those 11 s. A roof whose file is from a set-up for another mesh is silent.

A relay's radio goes on while its viewers' address is missing, or its `SITE_FILE.state` is lost or damaged, and its log names which. It never waits for that file's disk.

### Clocks

Gateways, head-ends and controllers count frames from the moment of the first `setup`. Each reads its wall clock once, as it starts. The 0.2 s within which they must agree include a line's delay.

| What happens | Then |
|---|---|
| A wall clock is stepped. | Nothing changes while the other end of a cable confirms the old time. After 1 s without that, the node restarts on the new time. |
| A gateway restarts within 10 s, with its state file and no reboot. | It goes on with the time that it had, as after a step. If another gateway is on the cables, it takes its wall clock's. |
| A node starts with a wrong clock. | It logs the difference, and does nothing until its clock is set. |
| A gateway starts, and the air keeps another time. | It is silent until that air is. Air over 0.4 s behind may be a recording, so it counts for only 3 s (or the delay), unless another gateway is on the cables. A relay restarts if the air contradicts its clock, or after 3 s (or the delay) with no word from a gateway. |
| A gateway finds no air, and another gateway is on the cables. | It waits for the other's air to reach it, for up to four cycles of turns a hop, and twice that for each one before it in the mesh file. If the other is on the air and no relay is joining it, the wait is eight cycles and one for each hop. If it later hears air that is ahead of its clock, it falls silent. |
| All come back at an earlier time. | The radios change to a fresh key by themselves, and viewers' streams begin again. The radios do not go back past `--new-key-at`, or more than 255 times under one key. The gateway then says so, and is silent until its clock is where it was. |

### Slots in software

A packet may leave late by the guard ÷ (2 × the mesh's depth in hops + 4), and the rest of the guard is for clock error. It travels in an Ethernet broadcast of type 0x88B5, behind its deadline (8 bytes) and its length (2).
An eBPF program on the interface drops it unless 20 µs, or a quarter of that lateness if less, are left for its way to the air. So a busy machine loses packets, and says so in its log, but causes no overlap.
A hypervisor can still pause the kernel just after that check, so the trial's links apply the deadline once more. `sent.pcap` is taken before that.

A relay works only a quarter of a frame ahead, so it runs at a real-time priority, below its transmitter's. Its viewer server does not. Without CAP_SYS_NICE it says so, and other work on its cores costs it slots.

### Firmware

For the standard frame, firmware would take the place of `mac.one_radio` and `standalone.interface`. It would have to:

- start each packet from a hardware timer, with no carrier sense, back-off or retry;
- timestamp each arrival, with both errors together within 0.4 µs;
- check a packet's tag and be ready to pass it on one slot, 83 µs, after it ended;
- swap an inbox for an order with the relay, which can stay in Python, up to every 10 ms.
