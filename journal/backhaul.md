# Backhaul: fibre, dishes and tunnels

Real meshes join their hubs off the shared channel. NYC Mesh has 72 such links, and without them its map names the wrong weakness (bugs/bug-W1002).
The first half of this file is how they are planned, and the second is how video crosses them.

## Planning

The searches rest on one rule: a relay hears what any neighbour sends, and links join both ways. The annealer's invariant, the dominators and the windows all need that symmetry.
Backhaul breaks it twice. A relay can pass the stream on without sending on the air, and each link has a capacity of its own.

| Option | Verdict |
|---|---|
| Teach each compiled search a second kind of edge | Not built. It touches some 20 compiled loops, slows meshes that have no backhaul, and dominators would need a directed algorithm. |
| Make a gateway of whatever backhaul reaches | Exact only for wide links that start at a gateway. It cannot weigh a thin link, or one that the air feeds. The bound uses it, where too much is safe. |
| **Redraw backhaul as relays that interfere with nobody** | Chosen: `planner/backhaul/`. No compiled loop changed, and a mesh with none never enters it. |

A relay with both kinds of link gets a *port*, and a thin link a *throttle* that has only the slots which the link can carry. So the max-min search, guarantees, standbys, drains and the rescue work unchanged.
On the way back only the air's slots are kept, and what each link carries is worked out afresh. That is why a mistake in the redrawing can cost a rate, but cannot break a rule.

### Taps

A port hears its relay only if that sends, so a relay that passes the stream from the air to a dish would hold 15 slots for nothing. A *tap* links the port to the relay's own feeder.
It is real in one direction, and the search does not know that. Figures are the lowest rate in Mbps after 200 steps, for two random choices of roofs each.

| Mesh | No backhaul | A tap at every port that a greedy tree feeds by air | Only taps that cannot be reversed, then local steps with all |
|---|---|---|---|
| Lantern Bay, 5 dishes between roofs | 5.2 | 4.4, 5.2 | 5.2, 5.2 |
| Tight, 5 dishes between roofs | 4.0 | 3.2, 4.0 | 4.0, 4.0 |
| Tight, 10 thin dishes from the gateway | 4.0 | 3.2, 4.0 | 4.0, 4.0 |
| Real links, 5 dishes between roofs | 3.2 | 3.2, 2.8 | 3.2, 3.2 |
| Real links, 10 thin dishes from the gateway | 3.2 | 2.8, 3.2 | 3.2, 2.8 |

The wrong guess was that a reversed tap is rare and cheap to repair. It was in 5% of small random meshes, but in most of these, and the repair thinned the ladder. A link that was added then lowered the rate.
One case is still a slot short, with no reversed tap; the cause was not found. Repairs use every tap, and close one that they reverse.

The local steps include 30 of search. On 159 small meshes with short frames that raised three lowest rates (one from 3.6 to 6) for 16% more time. Planning afresh as well gained nothing more, for 63%.

Ten random dishes raise no rate in Lantern Bay, and neither do ten gateways on the same roofs. Its limit is one crowded place.

### Thin links

The search alone found the right lowest rate, but left upper layers thin for the sake of throttles that nobody needed. In one mesh its mean was 3.59 Mbps where the best plan has 4.39.
Now a way is chosen by its layers and then by its thinnest link, links outside the tree carry only the base, and local steps widen the rest.
On six meshes of 200 relays, all backhaul, with links of 2 to 100 Mbps that lose 5%, the lowest and the mean rate equal those of the best of all 96 ladders.

Max-min is harsh here. Those best plans have means of 3.2 to 4.4 Mbps, where each roof's own path allows 5.6 to 6, because the ladder is city-wide. One roof behind a 5 Mbps link thins layer 5 for all.
That is the stated rule, so it stays. `--whole-layers` gives each roof what its path allows.

### Checks

Random meshes of 3 to 40 relays were planned, and repaired under deaths, cuts, losses and drains. A second checker that shares no code with the planner judged every plan, and none ever broke a rule.
Earlier rounds found other faults: a rescue whose tree led through a link too thin for the base layer, a repair that was dropped while a relay hung on a weak link, and steps that moved slots for ever.
After those were mended, 600 new meshes and 2,400 repairs left no reachable relay dark, and every improvement came to an end.
NYC Mesh with only its real gateways gets 2 Mbps, as it does with 26 invented ones; the bound rules out 2.4 on the air.
Without backhaul, 22 simulated runs gave the same records, and three cities the same plans, in times within the machine's noise.

### Left as it is

- Standbys count a relay and its port as two failures, and a tap as a way back. So the reserve may be thinner than it seems beside a hub.
- A port has one frame's slots, so backhaul is never planned for more than that.
- Each call redraws the plan in Python. That took 0.7 s for 10,000 relays with 28,000 backhaul links, under a profiler.

## Carrying video

The same packet, header, notes and mending cross a backhaul link. What differs is when a packet may leave, who hears it, and what its arrival says about time.

Before this, runs left backhaul out, and `import` made a gateway of each part that only backhaul fed. Such a *stand-in* outlived its feeder (bugs/bug-W1034), and the idea is gone.

### The radio

| Option | Verdict |
|---|---|
| A second, simpler protocol for wires | Not built. Mending, floods, facts and stamps would each exist twice. |
| Make each sending field of the radio an array by outlet | The first design. It changes nearly every function of `mac/`, and costs meshes that have no backhaul an index in each. |
| **Make each end of a link a further radio, with one neighbour** | Chosen: `mac/outlets.py`. Sending, asking, mending and acknowledging are the air's own code. A relay's radios form a ring, and share the video and the stamp that any of them hears. |

Two relays may have a link of each kind. So a relay names a neighbour across backhaul by its number plus `ACROSS`, and sets of links name a backhaul link with its higher end first.
No message, report or set of down links needed a second field.

The first design also taught each timer about the round trip. Instead a packet is *dated by its arrival*, and its lease is shortened to end in the same frame. The code that hears it then needs no notion of delay.

### Time

A relay with both kinds of link keeps exact time, like a gateway. Backhaul's delay is neither known nor steady enough to place an 83 µs slot, and an island of air beyond a dish would otherwise have no time at all.
Such a relay stays exact after `apply` removes its last backhaul link, since the hardware is still there. A relay with only backhaul counts frames from what it hears.

### A link that is thinner than its file

The air polices each link at its real capacity, and has no queue. Repairs turn a small overrun into heavy loss, so the far end takes loss of over 40%, twice what a usable link may have, for an overrun. It reports what got through, and the sender keeps the layers that fit.
The hard part is finding out when the link has recovered. Each figure is from a link rated at 100 Mbps and throttled for 40 s.

| Real Mbps | 0.8 | 1.6 | 2.5 | 4.5 | 5.8 | Afterwards |
|---|---|---|---|---|---|---|
| Packets lost when it retries with the layer itself, and doubles its wait | 62% | 46% | 34% | 21% | 13% | Still short after 25 s. At 5.8 the layer came and went, which broke the promise of steadiness. |
| **Packets lost when it probes with padding every 8 s** | 46% | 26% | 21% | 13% | 9% | All five layers within about 10 s |
| Layers kept, with probes | 1 | 2 | 3 | 4 | 4 | |

Neither had an outage or needed a new epoch. The padding is the newest packet of the base layer, sent again, so it needs no new kind of packet.
Plain loss is not mistaken for an overrun: 35%, or 20% with 80 ms of delay, keeps five layers. At 50% only the base layer is left, and the controller routes round the link if it can.

### The controller

Each job is redrawn on ports, planned by the air's searches, taken back and vetted (`controller/ported_jobs.py`). `poor_backhaul.py` says which links to avoid. Backhaul has no weather and no slots to price, so it needs no more.

A new rating in an `apply` first waited for the epoch that brought it in. Then an `apply` that was taken back could not restore the old one (bugs/bug-1262). A rating now holds from the `apply`, as a link's loss does.

### Figures

All are simulated, unless a row says otherwise. Each of these runs kept every promise.

| Run | Worst-served Mbps | Longest outage |
|---|---|---|
| NYC Mesh, a festival, with its 5 real gateways and 72 backhaul links | 2.0 | 0.98 s |
| The same with 26 invented gateways, and no backhaul | 1.66 | 1.64 s |
| Lantern Bay on real links, three festivals | 2.70, 2.75, 2.71 | 1.21 s |
| The same with ten dishes from its gateway | 2.47, 2.75, 2.71 | 0.97 s |
| 25 relays and 30 backhaul links on real processes, with applies and a throttle | 5.6 | |

The NYC rows are one seed each, and "the busiest relay" is not the same roof in both. Killing each of the four hubs on which most roofs depend darkened 93, 77, 76 and 66 others.
Those were exactly the roofs that a plain search of the map cuts off.

`advise` buys no dish for Lantern Bay, since none raises its rate. The ten are those that it would try first. They gain nothing, and the worst 5 s falls from 1.9 Mbps to 1.2.
Two searches of 60 steps planned 2.8 Mbps with them, and one planned 3.2 without. So a link that is added can still cost the search a slot, and the cause is not known.
It turned out to be luck. With ten random dishes, 5 of 10 seeds find 3.2 Mbps in 250 steps, and without them 4 of 10. In 60 steps it is 2 of 10 and none.

Without backhaul, 22 simulated runs gave the same records as before. Two festivals of Old Town took 37.8 s of CPU, against 37.9 s, on a busy machine where single runs differed by 8%.

The simulator first charged a job by the air's links alone, so a mesh of only backhaul planned almost for nothing. It now counts the ports, and each redrawing.
By CPU time none of 1,213 jobs in small cities then took longer than its charge. By wall time 47 did while other work shared their core, and none with that core to themselves.
In NYC Mesh one job of 112 took 1.8 s of wall time against a charge of 0.7 s, on the same busy machine. None took over 0.6 s of CPU.

### Left as it is

- One slow link on a way to a gateway lengthens every relay's lease.

## The rules in 0.5.0

A relay's parent may be at the other end of a backhaul link, and a row's `backhaul` gives the layers that it sends on each.
A link of the tree carries every layer that fits. Every other carries the base layer, so that it can bridge a failure. A relay with only backhaul has no slots and no control turn.

A link's `mbps` must also carry headers, repairs and control. Repairs are priced as on the air, for the worse direction.

Two relays may have a link of each kind. Access points beyond a link that is not usable are left out of the lowest rate, and get what it can carry.

If any link is marked `assumed`, or the mesh has `slow_links`, `plan` says "on assumed capacities" in place of its bound.
No backhaul link is planned for more slots of video than a frame holds, which matters only if all the layers together outgrow a frame.

Each end of a link sends the air's packets, and mends them in the same way. It has no slots: in each frame it sends what it has, and at least a header, so silence means a cut.
A packet is heard one frame after it was sent, plus `delay_ms`. A slow link on a way to a gateway lengthens the whole city's leases.

A relay with both kinds of link needs exact time, as a gateway does, since backhaul cannot carry time well enough for slots. One with only backhaul counts frames from the packets that it hears.

If a link is thinner than its file, the far end sees heavy loss, and says how much got through. The sender then stops the layers that do not fit, and never the base layer.
After 8 s, and up to 64 s if a rise has proved to be in vain, it pads the link for a moment to the rate of one more layer, and takes that layer up if the padding gets through.

| A link of 100 Mbps really carries | 0.8 | 1.6 | 2.5 | 4.5 | 5.8 |
|---|---|---|---|---|---|
| Layers beyond it | 1 | 2 | 3 | 4 | 4 |

The sender also reports what fits, and a link that has a way round is then [planned as that thin](backhaul-capacity.md). The controller routes round a link that is cut, that keeps losing well over 20%, or that [is thinner than its file](backhaul-capacity.md).

## NYC Mesh on real processes

The sample has 954 relays, 5 gateways and 72 backhaul links, and a path leads to 791 relays. Each figure is one run on 23 cores.

A festival kept every promise at 0.993 of real time. The worst-served rate was 2.0 Mbps, and the longest outage 0.88 s.
A second run, at 0.997, killed the two hubs on which most roofs depend. They darkened 93 and 76 others, and those were exactly the roofs that a plain search of the mesh file cuts off.
