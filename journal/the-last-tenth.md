# The last tenth of a night's rate

## The problem

With the [search that runs all night](searching-all-night.md), cc99199 got about 0.88 of hindsight on nights 1 to 12, and night 6 broke the limit on unasked
layer changes. I traced every job of about thirty nights beside what the worst-served access point got.

The search is not what lacks. *Dry* runs have the real scheduling, jobs and costs, with churn and a drizzle but no radio and no failure. In 17 cities they came
within about 2% of hindsight on average. The loss is in the seconds round each fault: rescues take about 4% of a night, the base layer after a trunk failure 3%, and
thin ladders 4%. All figures are single simulated runs, and a night moves by 0.1 to 0.2 Mbps between like variants. So I trusted a change
only where the trace showed its cause, and then showed it gone.

## Why pictures broke at 2% loss

In night 6 every sender held exactly the ladder's slots and used all of them. Video takes 0.84, and repeats and codes 0.13. The record gave each sender's lag behind the encoder.

| Seen | Cause | Change | Night 6, Mbps |
|---|---|---|---|
| | | cc99199 | 2.87, limit broken |
| | | Without its ration of three large tables in 20 s | 1.99, broken |
| Lag stayed under 40 frames in trees of 28 hops, and was 55 to 70 in those of 33 to 50. The shortest tree has 18. | A switch puts a relay's new path behind its old one, and no slot is idle to catch up in. | Loss counts 1.8 times in a plan that follows another. Dry, that costs 0.4%. | 3.08, broken |
| Video filled 0.90 to 0.99 of the slots in seconds with three or four keyframes | Each raise brought two. | The second comes only after a failure, and at 2% an improvement brings none (7ca45ef). | 3.13 |
| A tree of 28 hops had 47 after the next small step, and searches then replaced it again and again | A short cut looks needless, and was taken for a standby. | The judge refuses such a step (38f8814). | 3.36 |
| In night 103, a table every 0.8 s left the listener of a one-slot sender dark for a second, twice | That slot floods the tables too. | A large table gets 2 s to drain where most links lose 2% (93629cf). | 3.13 |
| Three rescues, each called by the same relay, which has no viewers | | A lone listener calls only if it has some (04ff03f). | 3.31 |

The later rows include the relays' own mends of those hours, so they are not clean steps. I had first guessed that the tables themselves made the queues.
A table is two frames of a full sender's slots, so it matters only to a sender that has one.

The old ration applied whenever any link was believed lossy, and beliefs about idle links outlast a shower by 40 s. Raises went on thinning the ladder while no search could widen it.
Night 8 sat at 4.4 Mbps where hindsight had 5.6, and went from 4.65 to 4.87 without it. Three other nights moved by −0.05, +0.07 and +0.07.

## Wrong beliefs, and the wrong start

| Seen | Change | Gain |
|---|---|---|
| Two of a gateway's three links flapped. All links were believed to lose 12%, and the ladder fell to one slot a layer. | Five links near the gateways must agree (9834c28). | Nights 109 and 115: 3.68 to 3.77, and 2.17 to 2.31. |
| In a drizzle, restarted relays' links passed for bursts. For 20 s every cut then waited 0.4 s more for its repair. | A burst must report 4% (eb70f0f). | Night 10: 3.04 to 3.21, and its longest outage from 2.47 to 1.02 s. Old-town's bursts are unchanged. |
| One returning link sent a repair back to the intact plan, though most of the district was still dead. | It starts from the plan with the most similar links (3fc7313). | Eight power cuts of 12 s: 2.95 to 3.02, and their worst 5 s from 1.70 to 1.81. |
| A launch's last seven reports came over 4 s, and each held improvements back for another second. | The last 2% are not waited for (3e9379e). | Not measured alone. Night 10 had dropped the same better plan five times. |
| Links that crossed the usable loss counted as failures, which ended the sparing of relays that had lost a layer. | Only a broken link ends it (54c1c94). | It closes a hole that the outside checker's seed 2615010 showed. |

## What lost

**Letting a raise wait** (1980317). Where few ask for much, one raise in a few thins the ladder for everybody, and the next search often undoes that. Dry, in 14 such cities:

| A raise that others would pay for | Mbps | Raises that took over 2 s |
|---|---|---|
| Thins at once, after one search (kept) | 3.83 | 113 of 805 |
| Waits for one more search | 3.97 | 238 of 820 |
| Waits 0.7 s | 3.99 | 307 of 862 |

That is the largest gain that I found, perhaps 1.5% over all nights. It takes a typical city's slowest raises from 1.7 to 2.8 s, and they are meant to take 2.
Running the small steps only every 1.5 s, to search more, gave 0.8% and also more late raises.

**Fewer rescues** (06c374a). At most calls, the newest plan already stranded nobody. So I judged a blow by that plan, and called at once if a second blow followed within a second.
In 16 scattered failures the rescues fell from 5 to 1, and the rate over those 5 s rose by about 5%. In 15 power cuts one rescue was spared and two were added, and real outages grew by up to 0.5 s.
Whoever lay below a dead trunk had only the base layer for most of that time anyway. It is worth about 0.3% of a night, which is no reason to spend promise 4's slack.

**Gentler repairs**, on the same eight power cuts (3.02 Mbps), none of them committed:

| Variant | Mbps | |
|---|---|---|
| Returning relays' upper layers never thin the ladder | 3.02 | |
| Longer chains of moves before thinning | 3.00 | |
| The base layer takes standbys before it thins | 3.05 | One outage grew from 1.4 to 2.1 s. |

A rescue's end starts from the last plan found. Starting from the running plan is 0.06 s quicker, and had a lower rate in 10 of 15 cases, by up to three slots.

**A rescue that keeps the upper layers** was not built. Its rows would depend on the epoch, so it would need the table that a dark district cannot carry, and that is what the rescue is for.

## Where it ended

These are geometric means, by the measure of `benchmarks/nights.py`. Nights 201 to 212 played no part in the design.

| Nights | Commit | Worst-served, Mbps | Hindsight | Share | Lowest | Worst 5 s over hindsight |
|---|---|---|---|---|---|---|
| 1 to 12 | 04ff03f | 4.00 | 4.43 | 0.90 | 0.74 | 0.40 |
| 201 to 212 | 04ff03f | 4.01 | 4.44 | 0.90 | 0.84 | 0.37 |
| 201 to 212 | 3cb89ac | 3.34 | 4.35 | 0.77 | 0.54 | 0.20 |

No night broke a promise or the limit on changes. The aims of 0.92, 0.80 and 0.45 are missed. Night 6 is the lowest, with 2.95 Mbps, where the last five variants before it gave
3.12 to 3.36. Its two rescues lasted 4.3 s, and one followed a single cut that no standby covered.

The deepest dips are of two kinds. In night 10, a district that returns in waves brings two rescues in a row. In nights 210 and 212, a relay fell to the base layer with
nothing failing and stayed there for 9 s, probably to keep the limit on changes.
