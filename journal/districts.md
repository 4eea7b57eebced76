# The air in districts

Every shard, and the recorder, played every radio. So 2,000 relays ran at 0.44 of real time on 32 cores, and `simulate` used one core.
All figures are from a shared 32-core machine with a load of 20 to 60, where CPU times vary by a quarter.

## What the air cost (2f27894)

Milliseconds of CPU for each frame of 10 ms, over the first 5 to 7 s of each simulated festival. *Fair* is with drifting loss on every link.

| | 900 | 900, fair | 2,000 | 2,000, fair | 4,000 | 4,000, fair |
|---|---|---|---|---|---|---|
| Transmissions | 2,191 | 2,287 | 4,677 | 4,822 | 9,083 | 10,008 |
| Physics, in *each* replica | 5.7 | 8.8 | 19.2 | 23.9 | 46.5 | 62.6 |
| Writing inboxes | 1.3 | 1.4 | 2.7 | 2.6 | 5.0 | 5.2 |
| Relays' thinking | 28 | 37 | 63 | 76 | 127 | 134 |

At 2,000 no replica could keep real time, however many cores there were.

**The roofline.** A transmission has about nine hearers, and a reception touches about five cache lines: the radio, its inbox, the link's sums, the track and a word of bits.
From a core's own cache that is about 40 ns, or 0.9 ms a frame for 1,000 relays. It measured 280 ns at 900 and 510 at 4,000, since the relays' thinking empties the caches between frames.
So the floor is set by memory, and a district gains twice: by its core, and by arrays that hold only its own radios.

## The options

| Design | Verdict |
|---|---|
| Exact, with threads that meet after every second slot | Not tried. It needs 60 barriers a frame on a machine that 2,000 other processes share. |
| Exact, with a halo that each district replays | An earlier trial found that each of 16 must replay 23% of the city. |
| Borders a frame late, and a second copy of every district in the recorder | It keeps every radio through any one death, but costs 1.3 to 2 more cores at 2,000. Kept only for shards on other machines, where it also keeps borders and rows off the network, and for a city of one district. |
| **Borders a frame late, one copy** | Chosen. Shards send their rows with their borders, before they wake any relay, so a shard's death leaves the record whole. Shards that wrote their own files would lose a second of it. |

Every replica still reads every order, 18 to 68 kB a frame, and keeps every clock. That is not linear, but it gives each the stream and its rivals' slots with no more messages.
The bit sets with which an earlier trial sped up the search for collisions are not needed, since a district has only about twenty packets on the air.

## Collisions across a border

Only a radio's own district knows whether it used a slot.

- Taking a neighbour's *order* for a transmission is wrong in runs that keep every promise: a sender whose lease has lapsed holds old slots, and is silent in them.
- Finding the collision a frame later is kinder than the model, since the sender's own district has heard the packet by then.
- **Chosen:** a packet that a rival's order overlaps waits a frame for everybody, and so do its sender's later ones, or they would be counted as missed.
  On random slots and clocks, four districts then lose exactly the receptions that one does.

## What went wrong

**A late XOR was decoded with hindsight.** On fair links all three runs broke promise 3: a hearer used a packet that it had heard after the XOR's true time. The audit was right, and was left alone.
Such an XOR now carries no video if any of its hearers may have had part of it since.

**Districts of 320 failed two fault tests, and those of 500 pass.** A reboot with 81 hops starved for 4.86 s (3.9 in one district or two), and a cut after heavy loss for 4.5 s (2.0 and 1.8).
The traces show no loss at any border. In both, a rescue sender with one slot a frame fetches a backlog of 2 s, never catches up, and drops what has grown too old.
That weakness is the transport's, and a frame's difference decides whether it shows. Allowing 500 only made the air kinder, and is no cure: it stays open as [F60](bugs/bug-F60-a-backlog-on-one-slot.md).

**Every shard still played every district.** 2,000 relays ran at 0.5 to 0.7 of real time on 32 idle cores. `run` placed the relays by district, but left unset the list that is read, so they were dealt out in turn.
It showed only when a killed shard cost its viewers nothing, which was too good. The test now names the relays that pause. At 900 on six cores, the two shards fell from 2.26 cores to 0.91,
though the machine's load halved too, and the relays fell from 5.9 to 3.7.

The first guess had been that districts of 500 were too large, and so a city of over 1,000 has districts of at most 320. Whether 500 would do there has not been measured since. One of 250 takes 2.0 to 2.6 ms a frame. The first 36 s of the festival at 2,000 then gave 5.08 Mbps and an outage of 0.65 s in simulation.

**A row was compared with a number.** A radio whose next hop's number equalled its own row dropped its facts. All figures here were taken with that fault.

**A launch with 58 hops took 10.4 s,** and 10.2 in one district. Relays near the gateway stopped fitting their rate at 0.5 ppm, though their other measurement rests on a poor first copy for 8 s.
They now go on fitting for that long. With no such limit at all the count began after 9.6 s. Starting the first epoch without waiting a lease gave 9.8 s, and was not taken.

## What districts cost

lantern-bay's festival, in one district and in four of 225. The fair runs are from before the XOR's fix.

| | Worst-served Mbps | Worst 5 s | Longest outage, s | Longest starvation, s | Lease, frames |
|---|---|---|---|---|---|
| One, seeds 1 to 4 | 5.14, 5.14, 5.14, 5.14 | 4.52 in all | 0.60 to 0.62 | 0.64 to 0.65 | 23 to 24 |
| Four | 5.13, 5.09, 5.13, 5.12 | 4.50, 3.69, 3.51, 4.50 | 0.62 | 0.43 to 0.66 | 24 to 27 |
| Fair, one, seeds 1, 2 and 4 | 4.71, 4.42, 4.69 | 0.4 | 0.52, 0.53, 0.58 | 1.27, 1.65, 0.96 | 23 to 28 |
| Fair, four | 4.63, 4.43, 4.58 | 0.4 | 0.72, 0.51, 0.86 | 1.12, 0.96, 0.96 | 24 to 31 |

With the fix, and other changes of that hour, seed 1 in four kept its promises, called a rescue and got 4.05.

## What is left

A shard that is killed on one machine now takes its radios' video with it. On a ladder of six that cost an outage of 1.0 s, where a second copy gave 0.

While it played both districts of 900 relays, a shard's CPU was 41% compiled code, 24% kernel and 18% Python. A third of its wall time went in sending inboxes, which another thread could do while the next frame is played.
Reading the noise table and the links' sums in order before each frame, to warm the cache, gained 3% or less, and was dropped.

10,000 relays in 32 districts were simulated for 2 s on four processes, at a load of 90. They held 4.2 GB, and called one rescue. Each second of air took 73 s of CPU in the crews, of which the relays thought for 56 and the physics took 12,
and 7.3 s in the one thread that has the controllers and joins the crews' answers. So 16 cores would leave that thread as the limit, above the aim of 5 s.

## Simulating 10,000 relays

The one thread that joins the crews spent 28% of its time in their pipes, since a frame's batch and rows are megabytes and a pipe holds 0.2. The audit took longer than that thread: 8 s for each second of air, on a busy machine.

| Change | Share of the profile that it addresses |
|---|---|
| Messages go through shared memory, and a frame is recorded after the crews have begun the next | 28% of that thread |
| Gateways are compiled too | 4% |
| The leader looks only at the asks that have changed | 6%; some of it is left |
| The audit moves its table of who heard what in runs, and not line by line | 27% of the audit |
| It searches for collisions in threads | 17% of the audit |

The audit's figures for a record of 10,000 relays stayed the same. None of these was timed alone, and the whole has not been timed on 16 quiet cores (`python -m benchmarks.large_simulation`).
On 6 shared cores it took 11.2 s to play a second and 6.2 s to audit it, and 33 s of CPU in all. The audit alone is past the aim of 5 s there.
What is left in that thread is the controllers: each of three, and the head-end, hears every fact, and planning holds up the crews.

## The rules in 0.5.0

A city of over 500 relays is divided into *districts* of a few hundred, each of which can be played on its own core. They follow from the mesh alone, so `run` and `simulate` play the same air on any machine.

A packet that crosses a border reaches its hearer as the next frame begins, with its true time of arrival. So districts can only make the air harsher than real radios would be. Collisions across a border are exact.
