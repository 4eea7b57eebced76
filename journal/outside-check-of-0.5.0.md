# The outside check of 0.5.0

The checker is a model. It wrote none of the product, and changed nothing in `src/`. It listed what the brief, the contract and the manual promise,
recorded what viewers and an operator sent and got while machines failed, and held that record against the list. It did so twice, the second time after the last fixes.

## Method

Relays without the emulator leave no record to audit, so `tests/outside/roofs` was written for them ([its stories](../tests/outside/README.md#without-the-emulator)).
Ten roofs over plain IP, two head-ends and three controllers each run in a network namespace with their own files, boot id and shared memory. Links lose 5%.
Machines are killed, frozen, unplugged, wiped or lose power. About 30 viewers watch by `/watch` and `/socket`, and an operator gives notices and captions throughout.

- Who was owed video is worked out from the checker's own list of faults. Only the drains are read from `/status`, and those are checked against the orders.
- Each drain, guarantee, notice and format is a register. A confirmed order must show from its answer on, a refused one never, and one that waits may not overtake a later one.
- The kernel counts each link's bytes, and the packets whose header names a layer.
- Each breach is printed with the cores that were idle or stolen meanwhile, and with how late the checker's own loop ran. The stories had four cores, of which 0.5 to 1.6 were idle on average.

Under the emulator, `tests/outside` watched real runs of 24 and 40 relays with notices and captions, and an older script failed whole machines of a cluster of 16 relays.

| Pass | Code | Stories on roofs | Viewers | Pictures | Longest wait with a path | After a power cut of all |
|---|---|---|---|---|---|---|
| First | 24be7714 to f5623185 | 11, of which 6 were `chance` | 2,963 | 1.18 million | 2.96 s | About 9 s |
| Second | a15b24f5 | The 4 fixed ones | 968 | 0.40 million | **4.36 s**, on starved cores | 8.96 s |

In the second pass the host took up to 1.6 of the four cores, where it had mostly taken under 0.1. Every wait past a limit came with about 0.1 cores idle and 1.1 or more stolen:
up to 4.36 s at roofs that the upgrade had just restarted, and 0.56 and 0.73 s where 0.5 s is allowed. They were not run again, and count as *not shown*, never as kept.
Two runs of `chance` on nearly the last code (c9306e96 and 966c9fee) had the same: 3.74 s with 0.6 cores stolen, and 5.62 s with 1.0. Their seeds had given 2.9 s on a quiet host. So a slower start in the later code is not ruled out.

The first pass's emulated runs kept 0.98, 0.96 and 0.94 of real time. The emulated run of 40 relays had not ended in time. The cluster on machines, and `compare`, were repeated at 966c9fee.

### A third pass, on a quiet machine

The second pass could not show several limits for lack of CPU. So an author of the product ran the same stories, seeds and judge once more, on the release's source. Each story had five cores, of which about two were idle and 0.05 at most stolen.

| Run | Longest wait with a path, s | Also | Broken |
|---|---|---|---|
| `upgrade` | 1.52 | No planned step froze anybody with another path. A takeover took 0.93 s. | Nothing |
| `orders` | 1.58 | Video came 6.7 s after a power cut of all. | P112, by K1724 |
| `notices` | 2.16 | The same | P112, by K1724 |
| `backhaul` | 2.24 | | P112: two readings of 48 did not yet list a gateway that had been dark for 3 s. |
| 40 relays under the emulator, on eight cores (seed 4000003) | 0.87 | It kept real time. | Nothing |

## What it found

| Bug | What a client saw | Since |
|---|---|---|
| K1720 | When the controllers came back, the page called every access point dark, and charged 3.3 s of outage to the night, though no viewer had lost a picture. | Fixed ([how](measured-darkness.md)) |
| K1721 | A page that had just started was `ready` with epoch 0, and with no drain, guarantee or notice. | Fixed |
| K1722 | For 20 s after a gateway's restart, a drain of the other was refused because it "would leave 8 access points dark". So an upgrade restarted a gateway and a trunk undrained. | Fixed |
| K1723 | After that fix, the page listed nine dark roofs only 4.3 s late, since they had no buffer left. | Changed in 7a47b5d6. Its story was not run again. |
| K1724 | After a power cut of every node, the page lists nobody as dark while no controller answers. It counted 9.6 of about 110 dark access-point seconds. | **Open** |

The older script also says that layers rise between keyframes, in 15 of 683 streams. It counts VP9 frames, and by the socket's own count of layers none did in the story that was searched for it.

## Each promise

*Kept* means that the records could have shown a breach, and showed none. The cities were small, so nothing here speaks for 900 relays.

| Promises | What they say | First pass | Second pass |
|---|---|---|---|
| P1, P2, P5, P13 to P20 | One epoch a frame, no collision, layers never rise, and the air obeys its model | Kept under the emulator. Not shown on roofs, whose plans the checker cannot read. | Not shown |
| P3, P33 to P36 | Commits outlast lost controllers and disks, need a majority, and the show goes on without one | Kept | Kept |
| P4 | The epoch never falls | Kept in the store and on the air. **Broken** in `/status` (K1721). | Kept |
| P6, P23, P24, B2 | The base layer is back in 3 s, or 10 s from a launch, on backhaul too | Kept on roofs, and in the one emulated run that kept real time. Not shown in the other two. | Kept in three stories. **Not shown** in the upgrade (4.36 s), or under the emulator. |
| P27, P28 | A short break is hidden | Kept: a roof's only link was cut for 1.1 s, and its viewers saw nothing. | Kept |
| P29, P37, P39, R2 | Steady layers, a rescue that ends, local failures, true shares | Kept under the emulator, but for P39: no relay of so small a city is far from a failure. | Not shown |
| R1 | A rescue needs a grave cause | Not shown: see below. | Not tried again |
| P30, P86, P87, P89 | A viewer gets no more than it asks, in order, decodable, the same bytes as others, and stays connected | Kept | Kept |
| P48, P49 | A takeover freezes nobody for over 1.5 s | Kept | Kept: 1.06 s at most |
| P50, P69, U1 | A hand-over, a drain or an upgrade freezes nobody with another path for over 0.5 s | Kept | **Not shown** (0.56 and 0.73 s) |
| P56, P58 to P61, P122 | Machines and processes are healed, and none crashes | Kept | Kept |
| P66, P163, O1, O2 | Orders stand through any restart, and those that wait are carried out in turn | Kept in the store. **Broken** in `/status` (K1721). | Kept |
| P67, P68, P71, P72 | An order is answered in 7 s, a drained roof sends no video, and a guarantee is met | Kept | Kept |
| P70 | `drain` names whom it would strand | **Broken** (K1722) | Kept |
| P74, O3 | An `apply` on roofs disturbs only what it changes, through a lost leader, page and head-end | Kept | Kept |
| P108, P109, P112, O4 | The page and its report say who is dark | Kept under the emulator. **Broken** on roofs (K1720). | **Broken** on roofs (K1724). Four readings on starved cores also listed a lit roof. |
| P113, P120, P123, P128 | Totals never fall, and the record and the report are true | Kept under the emulator | Not shown |
| B1, B3, B4 | A link is sent no more than its rate, carries what fits, and a throttled one keeps the base layer | Kept. Its delay was checked only under the emulator. | Kept |
| U2, U3 | `restart` stops at a roof that stays away and goes on later. A format is refused, kept and lowered. | Kept | Kept |
| N1, N2 | A notice shows where it was ordered within 3 s, ends in time, and outlasts every restart and a power cut | Kept | Kept |
| N3, N4 | Captions come in order, with their pictures | Kept | Kept |
| C1, C2 | A comparison that is killed goes on to the same table | Kept, on six runs | Kept |
| U5 | A prepared relay sends video about a second after its start | Not shown: viewers had it after 0.7 to 3 s, on shared cores. | The same |
| S1, S2 | Only signed video is shown | Not shown: genuine video passed, and nothing was forged. | The same |

**Not tried**, in either pass: the scale and the planner (P7 to P12, P134 to P145), clocks and configuration (P21, P22, P80), P25, P26, P31, P32, P38, P40, the store's damaged and slow disks (P41 to P47, P162),
thin and cut cables (P51, P52, P164), the admission of machines and a full disk (P53 to P55, P57, P62 to P65, P160, P161), `apply` under the emulator (P73, P75, P76, P159), keys and replays (P81 to P85, P158),
crowds, browsers and HLS (P88, P90 to P97, N6, V1), sources and recording (P98 to P107, P110), P111, alerts and access (P114 to P119), capped and damaged records (P121, P124 to P127, P129 to P133, P165),
import, installing and old files (P146 to P157), refused releases (U4), the limits on notices (N5), and roofs with no rights or with wrong clocks (B5). One `lanterncast trial` with radios found no overlap, and ffplay paused for 1.53 s at most, but that is the product's own check (P77 to P79). The test suite covers most of these, but its authors wrote the code.

## Repairs to the outside checker

| It did | Now |
|---|---|
| It knew nothing of the bytes of notices and captions. | A viewer's picture may be smaller than the record's only by the words that were sent, and only as often as they are repeated. |
| It blamed the air for too few losses in bursts (`swarm --seed 18 --backhaul --lossy`, 5.8 sigma). | What a parent overhears is judged at fixed times, and no burst may be shorter than ordered. That run is within 0.6 sigma. |
| It took any relay that was dark for a second as cause for a rescue. | While a leader can plan, it wants a tenth of the city in trouble. |

Judging bursts only by control turns was tried first. It has no bias, but on one record it would have passed an error of 39% where the old tally passed 20%, so the old tally stays for every other direction.

In a city of 24 relays (`--seed 7 --relays 24 --seconds 40 --backhaul --notices`) it still finds no cause for two rescues, by conditions that it had before. One followed 55% loss on every link of the air, which the manual allows.
The other followed 50% loss on six links while nine were cut. Four fifths of the city had lost their path in each. The checker wants somebody dark, or 20 relays struck, and was not made kinder.

The new judge was itself wrong five times, and each was mended after a run had been read. It took a drained roof's resent tables for video, a roof that `apply` had removed for one that was owed video,
a notice whose seconds had run out in the viewer's hands for one that stayed, a drain that was stored with a warning for a refused one, and a wait of 0.46 s for no darkness.

## The other judges

Every change since 24be7714 to the tests, the audit, the generator of nights and the simulator was read, up to a15b24f5, and none is kinder. They were not tried with planted faults, and the split of `emulator/faults` was read only through its tests. The simulator's costs did not change.
The audit's memory test now runs without threads, which reads furthest ahead and so hides nothing. Four more runs of Y6 are expected failures, with up to 6 s.

The checker's own new check of bursts' lengths failed once in the full suite, since a simulation's record listed no losses for its last slots. The record now has them, and the check passes over packets whose fate may be unlisted.
