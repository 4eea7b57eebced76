# Long naps: half the wakes in a crowded city

## The problem

At 0.5.0 the relays of metropolis-4k took 7.1 cores against a limit of 1.4, and the air lost its time in bursts (F1023). A wake costs nearly the same after any nap, since it starts with cold caches, and it costs its shard too.
So I counted the wakes of 14 s of that city's festival on real links, in simulation. There were 400 a frame, and an epoch about every second.

| Why it woke | Wakes a frame, before | Frames slept | After | Frames slept |
|---|---|---|---|---|
| A listener's turn | 184 | 14 | 92 | 27 |
| A listener whose radio ended its nap halfway | | | 8 | 14 |
| A calm sender's order ran out, mostly by the clock's rule | 163 | 7.6 | 101 | 14 |
| A sender slept four frames or fewer, for a silent neighbour, a report or a switch | 38 | 3.7 | 2 | 4 |
| A sender heard of a new epoch | 10 | 3 | 0 | |
| A piece of a flood, and the rest | 5 | | 1 | |
| All | 400 | | 204 | |
| In the busiest 1% of frames, and in the busiest | 972, 1,634 | | 332, 383 | |

The two runs have the same scenario, but their plans differ. The second is from before listeners were spread over both cycles.
I had been told that floods of tables cause the bursts. They woke about 4 relays a frame. The bursts were each epoch's news, which woke 1,700 senders within four frames, and its start, which woke 1,425 in one.

On real processes, over the whole festival, the wakes of a frame fell from 465 to 257 in the mean, from 831 to 412 in the busiest tenth, and from 1,194 to 682 in the busiest 1%. Relays took 4.5 cores in place of 6.5.
Those are single runs on a machine that was busy with other work, and the second had 16 cores where the first had 24. It ran at 0.71 of real time in its worst 5 s, so it shows no pace.
A real run wakes more than a simulation, probably because its orders are asked for up to two frames earlier, which shortens leases. A few frames still have over 1,000 wakes, which I take for epochs that change most rows.

## The changes

| Change | What it gains by itself |
|---|---|
| A calm listener's order stands for two cycles. Halfway its radio wakes it, unless the epoch is confirmed, the base layer is coming, and there has been no news, note or broken promise. | 184 to 100 wakes a frame |
| Each packet has the clock bound of its own frame, and the hearer takes the mean. All had the bound of the order's last frame, and it took the greatest. A hop then ages the time by one nap, and not by one and a half. | Calm senders sleep for 11.5 frames in place of 7.6, and the worst bound is 91 of 255 in place of 95 |
| Senders age the time a third more | 11.5 to 14 frames, and a worst bound of 104 |
| A silent neighbour that has no row to be offered, a report that is not urgent and a piece of a flood cut no nap short. These were measured together. | 41 to 4 wakes a frame |
| A sender with 16 frames of lease keeps 8 in hand, and hears of an epoch at its next wake. | 7 to 10 wakes a frame, and the first burst |
| A sender whose row stays leaves the next epoch and its lease with its radio. Each epoch left 86 to 99% of the senders' rows as they were. | About 12 wakes a frame, and the second burst |
| Listeners sleep through odd or even turns by their numbers. News had left them all in the same ones. | It was not measured alone. It should add about 6 wakes a frame, and end a swing between 100 and 300. |

A relay that has a real viewer, or whose city has a notice, still wakes for every turn. So a city with a viewer at every roof gains only the senders' part.
An unwatched listener hands its pictures over a cycle earlier, and its first viewer may wait 0.32 s for the second batch of them.

The clock's bound stays honest. It is convex in time, so a line from an order's first frame to its last lies above it, and the error of a mean is within the mean of the bounds.

| A line of senders | Worst bound of 255, without and with | Mean nap, in frames | Worst true error with, as a share of the bound |
|---|---|---|---|
| 30 hops at 15% loss | 116, 122 | 8.2, 9.8 | 0.50 |
| 55 hops | 133, 159 | 4.2, 7.5 | 0.69 |
| 64 hops at 15% | 145, 168 | 3.3, 6.3 | 0.50 |
| 90 hops at 10% | 185, 201 | 2.0, 4.2 | 0.66 |

## Why it is off in smaller cities, and on real roofs

The first version was on everywhere. Four of the first 390 simulated fault tests then failed. Three of them turned out to hang on chance.
Bursts on a line of 20 hops break promise 4 in 2 of 36 seeds without the change, and in 3 with it. A storm holds a village in the rescue in 11 of 18 seeds either way. I did not trace the fourth, Y3's, of 900 relays.
Those seeds may not be changed, and a small city needs no cheaper relays. Nor does a roof with a processor of its own, for which a changed ask would only wait up to a cycle longer.

So the emulator turns long naps on in a city of eight districts or more, in `run` and `simulate` alike. The 22 runs of `benchmarks.same_records` are the same. The price is that a large emulated city sleeps more than its real roofs would.
`Options.long_naps` turns them on or off in any simulation.

### One class, and one decision

At first a flag was tested in nine places of `Stands`, and each of the emulator's two drivers set it on a relay after making it. Now `LongStands` holds all that such a relay does differently, and `emulator/machines/naps.py` alone says which cities have it.
Two runs of the swarm gave the same transmissions and service before and after, with long naps and without.

One mechanism for all was the other choice. Without long naps a crowded city needs about two cores more. With them everywhere, real roofs would report a changed ask a cycle later for no gain, and relays of 0.5.0 would meet the new clock bounds in mid-show, which nothing has tested.

I first made the choice a field of `RelayConfig`. Every field of that is in a real roof's site file, so all roofs of an upgraded network became due for a restart. The test of a network of 0.5.0 caught it, after it had landed.

No test had put faults on long naps in a small city, and none had run them in the compiled relay, which is how every large city runs them. tests/simulation/test_long_naps.py now plays each of the swarm's eight kinds with them, the compiled relay's twin test has them, and so has one cluster of real processes.
`lanterncast swarm --long-naps` searches further.

## What it costs

These are pairs on new seeds, with long naps forced on. Each cell has the mean without, the mean with, and the standard error of the difference.

| Runs | Worst-served Mbps | Longest starvation, s | Base-only share |
|---|---|---|---|
| 10 festivals of 25 s, on the real links of 600 relays, before senders slept through epochs | 3.03, 3.09, 0.06 | 1.39, 1.25, 0.09 | 0.001, 0.001 |
| 12 more, after that | 3.06, 2.99, 0.07 | 1.27, 1.41, 0.07 | 0.05, 0.07, 0.02 |
| 12 more, once a link in doubt kept its relay awake | 2.89, 2.87, 0.06 | 1.49, 1.44, 0.06 | 0.07, 0.08, 0.01 |
| 6 of `benchmarks.disasters`' mass failures | 4.41, 4.26, 0.18 | 1.48, 1.60, 0.19 | 0.30, 0.26, 0.03 |
| 6 of its losses with a blow | 4.60, 4.62, 0.06 | 1.23, 1.25, 0.11 | 0.27, 0.23, 0.04 |

The second row's starvations were longer in 8 pairs of 12. Reading the code gave two likely causes, which I did not trace in those runs. On a lossy link the radio wakes its relay before a silence is long enough to count, and the relay then took a whole nap.
And a listener's check let the base layer stop for as long as bursts would explain, which can be 0.7 s. Both are mended. The check has since been made stricter still than in the third row.

One festival broke promise 4, by 3.27 s without long naps and 3.33 s with them (seed 7417, not traced). No other run broke a promise. Of 125 of the swarm's runs with long naps, which had growth, drains, backhaul, notices and absences, one broke promise 4. It does so without them too, by the same 3.27 s (seed 7407, up to 60 relays, with backhaul and two head-ends).
That one was later traced to four takeovers in 2.2 s, which is [Y6](bugs/bug-Y6-takeovers-with-no-cure.md). The festival's inputs were not kept. One that was drawn afresh from its seed starved nobody for over 0.88 s, but it may not be the same night.

## What failed, or was left

- I first kept listeners awake whenever the head-end said that something had just failed. On real links it says so two thirds of the time.
- A simulation began to count once no relay had a change of layers ahead. With pictures handed over earlier that took 7.5 s, though all were lit at 4.2. It now waits only for those that were dark, as a run does.
- A radio could hand over only the headers of layers that nobody watches, which is four fifths of an inbox's bytes. A relay would then claim to serve pictures that it never had, so it was not built.
- Scripted viewers wake a relay's process for 4% of its time slices. Reading them at the next wake would cost every wake a system call.

## What a wake costs

A profile of 600 real processes, fed that simulation's inboxes, is flat. The system calls and the switch of process have 37%. Nothing else has over 5%, and a chunk of a table has the most.

Stamps, the advisory and the site configuration were read by name, and several loops were left to the interpreter. With those mended a wake took 153 µs against 177, in one run of each side by side. No record changed.

In the simulation relays now wake a seventh more often than the 180 times a frame that naps of 16 frames and of two cycles would need. What is left is the cold wake itself. It takes about 175 µs in a real run, which is five times the 33 of roofline.md.

A street of three relays, each with a radio of its own as on real roofs, had come to cost 5% more than at 0.5.0. Sparing a radio two calls in each frame without an order, and working the frame's length out only once, left 1%.
