# F8: deep paths and crowded frames break the 3 s (open)

**Found by** the project's own disasters and swarm. This is also what is left of F2, [F16](bug-F16-seeds-that-left-the-documents.md) and Y3.

The table is from before [the third attempt](#a-third-attempt), which cured `loss` 8101036 and shortened the crowded ones.

| Run | Longest outage, s | Kind |
|---|---|---|
| `reboot` 1000, 20038 | 3.99, 3.46 | 81 and 63 hops |
| `--radios`: `reboot` 20074 | 3.64 | 39 hops, with frames of 20 ms |
| `reboot` 8100004; `--radios`: `reboot` 8101002 | 3.30, 3.60 | 66 hops, and 37 of 20 ms |
| `--radios`: `blip` and `reboot` 9401008 | 5.94, 5.55 | 77 hops: the first with frames of 20 ms, the second crowded |
| `--radios`: `mass` 9401010 | 4.11 | Crowded |
| `--radios`: `loss` 8101036 | 5.38 | A ring of 41 hops, with frames of 20 ms |
| `--radios`: `loss` 8200452 | 4.55 when the run ends; 8.05 in one that went on | Crowded |

**Tests.** The expected failures in tests/simulation/test_known_breaches.py. Neither kind is shown to be impossible. `blip` 9521002, a ring of 47 hops, began to pass with no change aimed at it, and is now held to the promise.

## Deep paths

In `reboot` 1000 the head-end has its commit after 0.64 s, and starts the rescue after 0.86 s. Nobody may send sooner, even in a turn, since a packet must carry an epoch that does not fall.
The time then crosses at 3 frames a hop near the gateway and 5 at the far end, where little of the clock's bound is left. Thinking allows 2.

Each row is one simulated reboot of a chain. The last four were faked in a scratch copy, to see what building them could gain.

| Change | 81 hops, s | 39 hops of 20 ms, s |
|---|---|---|
| None | 3.97 | 3.64 |
| A header gives the bound at the relay's last slot, not at the frame's end | 3.97 | 3.64 |
| Senders think in every frame for 3 s after joining, not 0.5 s | 3.97 | 3.64 |
| Faked: the bound at mid-frame | 3.68 | 3.64 |
| Faked: no wander in the rate's bound | 3.69 | 3.64 |
| Faked: a restarted head-end waits out no lease | 3.69 | 3.38 |
| Faked: a bound 11 times as wide | 3.09 | 3.08 |

The figures move by about a keyframe's spacing. The two honest changes gained nothing, and no one change is enough.

The last two together might be. A rescue that used only every other slot could bear an error of half a slot, which is that wider bound. It would halve the rescue's room, silence the turns
while clocks are coarse, and need a second scale in the header. Skipping the lease needs every gateway to fence off its old head-end's feeds. Both change what promise 1 rests on, and were not built.

### A second attempt

| Change, each by itself | A chain of 81 hops, s | `reboot` 8100004: a ring, 66 hops | `reboot` 20074: 40 hops of 20 ms |
|---|---|---|---|
| None | 3.90 | 3.30 | 3.64 |
| Up to 8 rescue slots a relay, for more readings of the clock | 3.65 | | |
| Up to 23 | 3.39 | No room: three slots, as before | 3.36 |
| The time is copied at the frame's end, where the sender's bound holds, and not at its packets' mean | 3.66 | 3.04 | 3.42 |

The last was built, in ten lines of `Timekeeping.hear`, and passed the tests of the bound's honesty. Half of its gain in the chain is the luck of a keyframe: the far end joined 0.1 s sooner.
None of these cures a run, and the last spends slack that promise 1 has, so none was kept.

**A limit.** While a relay's process sets its clock, a rebooted relay sends no sooner than two frames after it first hears a neighbour. The first commit comes after 0.64 s, or 0.82 s with frames of 20 ms.
So no such design lights more than 118 hops in 3 s, or 54 of 20 ms. The runs above are within that, so it proves nothing about them. Nor does it cover a radio that measures its own oscillator.

### A failure with no reboot

In `loss` 8101036 every sender of a ring has one slot, and every link loses 12% for 1.1 s. Hundreds of relays go dark, and about 190 still are 1.3 s after the loss has ended. The leader has heard of five at most.
77 relays then die, and it calls the rescue 0.9 s later. But the plan's lease is 80 frames, enough for the long way round, so the rescue starts 1.6 s after that. It lights everybody in 0.2 s.
`plan` warns of this mesh, and foresees 4.8 s. No fix was tried: the lease is what promise 1 rests on. A spare slot for each sender, where the frame has room, might shorten the first half.

## Crowded frames

### What was kept

The rules below were all about when to use the rescue. The larger fault was in its plan. The backbone's standbys were given slots all at once, most won one of the base layer's two, and all of those were then dropped.
They are now added one at a time, and senders nearby may move to make room. Shortcuts between senders go first, and then relays whose neighbours hear the fewest senders.

| On 11 crowded cities of 300 | Senders | Relays missed after 5 to 30% fail: mean | How often any | And when one link to a district is left |
|---|---|---|---|---|
| Before | 126 to 254 | 49 | 70% | 49% |
| First fit, one at a time | 175 to 249 | 23 | 60% | 43% |
| With room made, and by whom the neighbours hear | 183 to 279 | 4 | 12% | 19% |
| And shortcuts first, as in a prototype of what was kept | | 3 | 13% | 19% |

Shortcuts matter in sparse towns, where they took the mean from 12 to 5. Also, news from a district that the rescue is known to miss no longer prolongs it. By itself that took `reboot` 850010 from 3.77 to 2.79 s, and changed none of 11 other hard runs.
Rules A and C on top of it made three of the 12 slower by 0.3 s or more, and were dropped again.

| 70 crowded disasters of 300 relays, from seed 8200000 | Mean outage, s | Over 3 s | Worst, s |
|---|---|---|---|
| Before | 1.79 | 9 | 4.62 |
| With both changes, and [F31](bug-F31-facts-multiply.md) fixed | 1.15 | 1 | 4.55 |

The changes were chosen on some of the same cities. `reboot` 850010, and `mass` 850017 and 4200268, now keep the promise.

**Tests.** The three named F8 in tests/planner/test_rescue.py, tests/controller/test_rescue.py and tests/simulation/test_known_breaches.py.

**Cost.** Most senders of a crowded rescue now have no spare slot for reports. Working out the plan takes about 1.4 ms a relay, where it took 0.1 to 0.2, once in each launcher and keeper. A crowded mesh has a new site fingerprint.

**Still open.** In `loss` 8200452 the rescue misses 122 relays, and the last few reports of cut links do not arrive for 4 s.

### Earlier attempts

Up to half of the relays have no rescue slot. The traces show two things.

- The rescue holds repairs up though it is known to miss a district, and a second rescue overtakes the plan that would have lit it.
- Without that, repairs are still too slow. A link between listeners is found down only after four turns, or eight after a reboot, so each repair leans on the next dead link.
  The base layer alone barely fits, so one repair can move 150 rows.

The rules that were tried:

| | Rule |
|---|---|
| A | Relays that the rescue is known to miss do not call for it. |
| B | Nobody calls while it is known to miss anybody. |
| C | It ends once it misses at least as many as it has yet to light. |
| D | It ends after 32 frames if it misses anybody. |
| E | While it misses anybody, none follows within 3 s of the last. |
| F | None is called that would miss more than it would light. |
| G | A repair that strands nobody waits while relays are relighting, as in 0.2.0. |
| H | A link that a dark relay has not heard since it was out of touch is doubtful. |

Each ran from the same warmed-up state, on 17 hard cases: three of the runs above, and the 14 worst of 79 fresh crowded disasters of 300 relays. Two then ran on all 79.

| Rules | The 17: mean outage, s | Over 3 s | The 79: mean, s | Over 3 s | Worst, s | Rescues |
|---|---|---|---|---|---|---|
| None | 3.48 | 9 | 1.44 | 6 | 4.93 | 138 |
| A, C | 3.02 | 8 | | | | |
| A, D | 3.05 | 9 | | | | |
| A, C, E | 2.95 | 7 | 1.33 | 7 | 4.54 | 96 |
| B, C | 2.84 | 9 | 1.32 | 9 | 3.65 | 77 |
| B, D | 2.82 | 8 | | | | |
| A, C, F | 3.09 | 10 | | | | |
| A, C, F, G | 3.02 | 9 | | | | |
| H | 3.61 | 13 | | | | |
| A, C, H | 3.26 | 10 | | | | |

Several cure all three known seeds, and shorten the worst outages. But on the fresh ones none breaks the promise less often, so none was kept.

Not tried: a dark relay's report could name the neighbour that carries it, which would give the planner a path that is known to work.

## The test that 0.3.0's first build removed

0.2.0 tested rule G. Where every relay has a rescue slot, the rescue has replaced it: a relay that tables keep overtaking calls one after a second, and nothing is committed while that runs. In crowded frames it gained nothing, as above.
What still applies is that no improvement overtakes a relighting relay's table. That had no test, and now has one in tests/controller/test_controller.py, which fails if the rule is taken out.

**Longer than was thought.** The test's run of `loss` 8200452 ends 4.5 s after its cut, which hid the outage's length. With 14 s more of the same scenario,
the longest outage is 14.4 s in 0.3.0, and 16.9 s with facts acknowledged hop by hop (one run of each). The other known breaches end within their runs, and their tests have ceilings.

## A third attempt

Each case was traced five times a second: how many relays lacked the time, a lease, a table or video, and what the leader believed. All figures are of single simulated runs.

### `loss` 8101036: a long lease in an empty frame (fixed)

The only layer takes one slot of 240, and each sender held just that. So a stamp waited half a frame at each hop, the lease was 88 frames of 20 ms, and a second of loss left a backlog that nothing could clear.
A first or renewed plan whose lease is over 1.2 s now gives each sender idle slots, up to four. Two made the lease 61 frames, three 44, four 39 and eight 29.
The outage fell from 3.54 to 0.36 s, and the starvation from 2.64 to 1.52 s. It takes only free slots, so it costs no rate. `plan` does not do this, so its estimate for such a mesh is too long.

### `loss` 8200452: three causes fixed, and still at the limit

The leader knows of every cut after 1.3 to 1.5 s. The rest went as follows.

1. **Epochs overtook their tables.** As the stale reports of 50% loss were taken back, the leader committed a repair every 0.2 s. Each silenced the dark district's senders until its table had followed.
   Repairs that bring nobody the base layer now wait for 2.5 s after one that reconnects many whom the rescue misses, and keyframes are frequent meanwhile. This is rule G, made narrow.
   Its first version did nothing in three seeds of four, because it counted only relays behind links that were believed usable.
2. **A repair in vain went first.** It leant on the last cut to be reported, and its six pieces then went ahead of the right table at every hop. Such a repair is now dropped.
3. **A late packet made a long break seem short.** The first packet to cross was 0.8 s old, so a break of 2.5 s read as 1.7 s and was fetched. Two slots then carried only packets at their last moment, for 1.4 s.
   The packet's age now counts outside a rescue too.

| Longest starvation, s | The seed itself | The same faults with seed 1 | 2 | 3 |
|---|---|---|---|---|
| Before, with L106, L112 and F283 fixed | 5.06 | 4.84 | 3.35 | 3.93 |
| With 1 | 3.10 | 3.34 | 3.16 | 3.71 |
| With all three | 2.65 | 2.96 | 2.82 | 2.64 |

Unrelated changes to the head-end and to playout then moved the seed itself to 3.12 s, so its test is still an expected failure.
The changes were chosen on these runs, and 2 and 3 were not measured apart. The frequent keyframes made no difference in the one run that was played without them.
Freezing the believed losses instead of holding repairs gave 5.19 s. Nineteen other crowded disasters with cuts, of 300 relays from seed 8200000, already kept the promise before the changes.

**A fourth cause.** In the run of 3.12 s, one hop took 0.5 s, because the table moved one piece a turn. A sender of several layers keeps notes for its upper layers' slots, unless base packets are queued.
Behind a feeder that is catching up, the base fills every slot with no queue. Having it give way to a flood, once it has wanted more slots in a row than the sender has in a frame, gave 2.74, 2.91, 2.66 and 2.90 s.
Giving way to any note let a crowd of facts hold the base up.

**Cost.** In such a district, an answer to new loss and the return of upper layers can come 2.5 s later.

**Tests.** tests/controller/test_relighting.py, and those named F8 in tests/mac/test_buffer.py and tests/controller/test_slow_paths.py.

### `mass` 9401010 (open)

270 links near the only gateway are cut, and 891 relays hang on a way that has no rescue slots.

| Seconds after the cut | What is awaited |
|---|---|
| 0 to 0.8 | Listeners miss four turns, of 18 frames each. |
| To 1.9 | Their reports cross that way in turns alone. |
| To 3.5 | Tables cross it in two slots. A few cut links stay unreported, so each plan still misses 240 relays. |
| To 5.1 | The links are mended, and the rescue reaches all. Some have no video for another 1.3 s, probably behind floods, which never wait. |

The fixes above took its starvation from 5.83 to 4.58 s, and its outage from 5.07 to 3.34 s. Nothing shows 3 s to be impossible. Not tried: dropping a superseded flood's pieces, and letting a dark relay name the neighbour that carries it.

### Deep reboots (open)

`reboot` 1000 spends 0.86 s until the rescue starts, 2.95 s on 81 hops, and 0.2 s on a picture. `reboot` 20074 spends 1.15 s, 2.15 s on 40 hops, and 0.35 s. The first 0.64 s is a wait that promise 2 needs.

A rough estimate says why tuning the relay's clock cannot be enough. Let the front take 2 + *e* frames a hop. What a relay knows of the link *d* hops back is 2*d* frames old, and rests on *ed* frames of readings.
With three readings a frame, each bounded by 0.4 µs, that link adds 1.6 µs / sqrt(*e*³*d*). Summed in quadrature over 80 hops, that fits 4 µs only if *e* is about 0.9. So 81 hops need about 3.4 s in all.

That is no proof, and it does not bind a radio that keeps the time by itself. Such a radio could reach two frames a hop, or about 2.7 s. It moves what promise 1 rests on into the radio, and was not built.
The only proven bound is still two frames a hop, which `plan` states where it passes 3 s.

## With facts that go round a bad next hop

[The later changes](../starving-relays.md) cure none of these. In single runs `loss` 8200452 takes 2.57 s, `mass` 9401010 5.65 s, and F5's swarm run 3.73 s.

The trace of `mass` 9401010 explains its last 1.3 s, which floods were blamed for. One neighbour of the gateway overheard an old repair, and so took its break of 3 s for one of 1.5 s, which is fetched.
The gateway has two rescue slots, and the base layer goes oldest first. So it sent that one neighbour's repairs for 1.4 s, and the whole city got nothing new.
A sender with no spare slot could put such a backlog last. That was not built: the run is over 3 s before then, and such senders would no longer hide any break.

## With floods that spare the base layer

After [those changes](../floods-that-starve-the-base.md), `loss` 8200452 takes 2.39 s, and its test now asks for the promise. `mass` 9401010 takes 3.86 s, and F5's swarm run 4.31 s. These are single runs.

In `mass` 9401010 the first repair runs 1.7 s after the cut. Four epochs then follow each other across 39 hops, and the farthest senders have no row until 3.2 s after it.
In F5's run the rescue misses 46 of 56 relays, and lasts 2 s before the leader's first repair. No bound is proved for either, or for the deep reboots, so the warnings are still estimates.
