# Who pays for a need that passes

## The problem

On rough nights the worst-served access point had 0.88 of what hindsight plans. I charged each of its frames to a cause, in simulated nights 3001 to 3018. Its mean was 4.78 Mbps.

| Cause | Mbps below the top | Base-only share, % |
|---|---|---|
| The ladder | 0.87 | |
| A plan that still took its district for dead or weak | 0.15 | 0.57 |
| Its own restart | 0.12 | 0.13 |
| Layers that were sent and came late | 0.07 | 0.11 |
| Raises, patches and other gaps in the plan | 0.02 | 0.05 |

Most of the first row is the city's capacity. For the rest I replayed the repairs that had thinned the ladder, and noted whom each slot bought a layer for. In most it was one or two relays.

One night's rate moves by about 0.2 Mbps between like builds, so each change below rests on a traced cause as much as on its mean. Errors are standard errors of paired differences.

## The changes

**A few relays may wait** ([F1420](bugs/bug-F1420-the-city-paid-for-one-leaf.md)). Plans are compared at an instant, but the headline is an average. A leaf that lacks 2 Mbps for 3 s loses 0.1 of its own minute.
A thinner ladder takes 0.4 from everybody, the worst-served included, and the next leaf's need takes it again. So the leader keeps each relay's arrears, and thins for it only after 10 megabits. That figure is a guess, and no other was tried.
Meanwhile the search looks for a way at the running ladder. Clean links are left as they were, since their failures last.

**A standby gives way for a slot or two.** With that patience, a third of the remaining thinnings were for one slot of the base layer or of a sender's price. In replayed repairs, taking every standby first raised the floor by 0.14 Mbps
round masts, but left a third more gaps in the reserve elsewhere. Taking them only for two slots gained 0.12, for at most a tenth more gaps.

**A dead mast keeps its roofs** ([F1423](bugs/bug-F1423-a-dead-masts-roofs-were-fed-from-each-other.md)), and **a district behind a weak link keeps its layers** ([F1421](bugs/bug-F1421-a-weak-districts-slots-were-given-away.md),
[F1422](bugs/bug-F1422-a-weak-district-found-no-free-slot.md), [F1424](bugs/bug-F1424-a-trunk-stayed-weak.md)). Night 3012's base-only share fell from 4.9 to 2.1%, and 3018's from 2.4 to 0.9.

| Build | Nights | Change in worst-served Mbps | Base-only share, % | Plans a minute | Planner's seconds, as charged |
|---|---|---|---|---|---|
| Patience, and the dead mast's roofs | 11 | +0.06 ± 0.06 | 1.32 to 1.48 | 75 to 74 | 82 to 81 |
| And the later start, the trunk, and no search past a weak district | 10 | +0.14 ± 0.04 | 1.45 to 1.17 | 78 to 79 | 81 to 79 |

Both rows are against the same first build, on nights that I had traced. Six of them are masts. docs/benchmarks.md has new nights.

Lantern Bay, before and after all the changes, with one simulated run each. Others' changes to the rescue and the patch lie between them too.

| Night | Worst-served Mbps | Worst 5 s | Plans a minute | Longest break, s |
|---|---|---|---|---|
| The festival on fair links | 4.32 to 4.70 | 0.40 to 0.41 | 53 to 43 | 1.12 to 1.54 |
| On real links | 2.78 to 2.65 | 2.15 to 1.31 | 46 to 41 | 1.21 to 1.39 |
| On clean links | 5.11, unchanged | 4.22 | 14 | 0.96 |
| The storm | 4.68 to 4.55 | 0.91 to 0.24 | 33 to 31 | 1.77 to 2.06 |

The storm now calls a rescue, as it did in two builds on the way. In the one that I traced, the 44 deaths at 42 s darkened 336 relays, against 67 before. That plan had been made differently since 18 s. I did not find out whether that is luck.

## Starting late enough

A relay that returned played about 0.4 s behind the encoder. A listener asks for repairs only in its turn, so on a lossy link its upper layers need 0.7 to 1 s, and more behind a backlog. It flickered until its lag had grown by tenths.
The wait for lossy links counted from the start of the darkness, so a relay that had been cut off or paused never waited at all.

I replayed the recorded arrival of every picture after some 1,200 returns, under each policy. The loss is in megabits over the 15 s that follow, for the three worst returns of a night.

| Policy | Worst loss | Mean loss | More darkness, s | Changes of layers |
|---|---|---|---|---|
| As it was | 17.7 | 8.9 | 0 | 6.3 |
| 0.3 s later | 15.6 | 8.0 | 0.28 | 5.1 |
| A lag of at least 1 s | 15.3 | 8.3 | 0.38 | 5.1 |
| **The upper layers' age, plus 0.5 s** | 14.3 | 7.7 | 0.48 | 4.3 |

Pausing for half a second at a late layer gained a little more, but only if it could pause at the very first picture. That would split one outage in two, and flatter promise 4. After half a second of play it gained no more than waiting.

The wait ends 1.5 s after the relay is back in touch, less the time that stamps may have taken to cross the city. So it costs promise 4 no more than the old wait did, but it makes the usual outage longer: a night's longest went from 1.47 to 1.57 s.

## What lost

**Keeping a cut-off district's slots.** For 12 s no search widened the ladder with them, so the district's layers came back with no plan. Night 3015's base-only share fell from 2.3 to 1.2%. But its rate fell by 0.23 Mbps and 3009's by 0.44,
because each district gains from the others' absence. Only districts behind weak links, whose viewers are there meanwhile, keep theirs.

**Skipping holes at a short lag.** The radio waits at a hole for the whole delay, and I was sure that this held up a restarted relay's upper layers. Ending the wait at the relay's own lag changed ten nights by −0.03 ± 0.02.

**The [tuned search](tuning-the-search.md)**, with its settings and without its second process. Lantern Bay's ladder gained 0.06 Mbps on fair links and 0.11 on real ones, in one run each. Three nights of omnis and one of masts gained nothing, and one lost 0.55:
its plans fit the present asks more tightly, and it changed 300 rows twice a second while a district restarted. A search is charged 25 to 70% more. I did not trace its two failed fault tests.

## What is left

- **Long bursts are still measured too low.** They [no longer overload a mast](bugs/bug-F1426-jammed-roofs-took-their-masts-repairs.md), but the plan takes such links for usable, and thins the ladder to pay for them.
- **Raises** at p99 are mostly those to a layer that the city did not carry when they were made, and that came tens of seconds later with a wider ladder.
- **A returning mast** is dark for about a second, which alone is 0.2% of a night's viewing. Such nights have three or four returns.
- **Bursts on every link.** The first hops hold layer 2 for 0.8 s, since lower layers go first only from 1.1 s on. Thirty more hops then take layer 3 past the delay.
