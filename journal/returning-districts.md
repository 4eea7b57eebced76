# Districts that return, and links that flap

**Problem.** On nights 1 to 4, 7 and 8 the worst 5 s were 0.26 to 1.55 Mbps, a sixth of the rate. Each time the access point was one that had just restarted, in a district whose roofs came back in waves.
In lantern-bay's storm, nine repairs in a row took the ladder from 13 slots to 7, while the search had 10 all along.

All runs are simulated and single. An *episode* is the 15 s of a night that hold its power cut. One moves by 0.4 Mbps between like variants, so I kept a change only where a trace showed its cause.

## The causes

| Seen in a trace | Change |
|---|---|
| Each repair thinned the ladder before it tried to move any slot, and none could go back to the search's plan while a patch lay on it. | A repair moves slots first, and tries the other plan unless many wait for video. The storm's chain of repairs then ends at 8 slots by itself. |
| A relay that one repair left with two layers was owed only two by the next. | It is owed what it asks, up to the floor. |
| One restarted roof makes the whole district look reachable. Repairs thinned the ladder for dead relays, and routed live ones through them. | Until a relay is heard, the plan takes it for dead, and only the patch serves it. |
| The plan gave a restarted relay every layer, and it showed only the base for 4 s. It plays 0.4 s behind the encoder, and its upper layers came up to 2.3 s late. | Its neighbours had fetched old gaps that nobody there could play. A relay now bridges no more of an upper layer than its own lag. |
| After a break of 1 s a sender took its catching up for a squall, and shed two layers for 3 to 6 s. | With clean links it sheds only at 2.1 s, and no longer at 1.3. |

| Worst-served Mbps; worst 5 s | Night 1 | Night 2 | Night 4 | Night 8 |
|---|---|---|---|---|
| The first two changes, and a patch for all who return | 3.23; 0.36 | 2.64; 0.35 | 3.50; 0.88 | |
| Only the patch for the unheard | 3.57; 0.90 | 2.61; 0.29 | 3.12; 1.14 | |
| And no new patch while the old one will do | 2.91; 0.38 | 2.59; 0.30 | 3.45; 0.95 | 1.39; 0.40 |
| No backlog that cannot be played (with others' changes to the radio) | 3.46; 0.84 | 2.66; 0.49 | 3.92; 2.61 | 3.92; 1.97 |
| No shedding while catching up | 3.56; 0.48 | 2.90; 0.62 | 3.92; 2.61 | 3.92; 1.97 |

My wrong guess was that better plans would do. They kept the ladder, and the worst 5 s hardly moved until the backlog went.

## What lost, or was not built

- Windows in every repair kept one or two more slots through a chain of repairs, and added 0.1 s to each while relays were dark.
- Ten tries for each slot in the gentle pass took a hurried repair's median from 9 rows to 11. Only the pass that may thin has them.
- Easing the lag back by a third of the time, where it is a tenth, raised the worst 5 s by about 0.4 Mbps in three episodes of four. Viewers would hear it.
- *Untried:* a restarted relay could hold its picture once, to take a buffer. What is left of the dip is such a relay, whose upper layers come later than it plays.

## A link that flaps

A trunk's link went down seven times, for 0.2 to 0.7 s each. The first time was repaired, and the search then went back to the link. Its ends had taken that for a burst, and so reported none of the others.
Now a link that fails alone, and is back within 3 s, is doubtful for 10 s. That costs at most what the cut would have. The 10 s later became the 20 s for which its ends excuse silences, since until then they would not report the next flap.

| Worst-served Mbps over 15 s; worst 5 s | It stays cut | It flaps, before | It flaps, now |
|---|---|---|---|
| The city of night 1 | 4.26; 4.08 | 2.89; 1.34 | 4.26; 4.08 |
| Of night 2 | 3.17; 3.12 | 3.16; 3.10 | 3.17; 3.12 |
| Of night 8 | 5.46; 5.23 | 4.58; 2.10 | 5.43; 5.23 |

## Where it ended

These nights played no part in the design, and each has 300 relays. They ran at 4dab5fa, with the day's other changes to the radio, and none was run before those.

| Night | Worst-served Mbps | 0.2.0's fresh plans | Worst 5 s | Raises at p99, s |
|---|---|---|---|---|
| 14 | 2.48 | 2.61 | 0.34 | 13.2 |
| 15 | 3.91 | 3.73 | 0.35 | 15.7 |
| 18 | 4.90 | 4.38 | 0.64 | 4.5 |
| 21 | 4.40 | 5.05 | 1.31 | 10.1 |

So the episodes' gain in the worst 5 s did not carry over: it is 0.15 of the fresh rate, where 0.3.0 had 0.39 on other nights.

**The storm got worse, and that is open.** It had 4.75 Mbps and an outage of 1.07 s at a7d7579, and 3.59 and 1.62 s at 4dab5fa. After each restart, one relay was overdue with no report to explain it.
Its whole branch then counted as dark, and the rescue was called. A restart now explains that, which gives 4.49 Mbps, 1.59 s and no rescue. The rest of the fall is not traced.
With it the ladder never falls below 10 slots, where it fell to 7, and what is lost goes to restarted relays that play too soon for their upper layers.
The run of metropolis-4k with 40 deaths, and two of the six local failures in docs/benchmarks.md, had this patch.

Letting a running patch stand also held back the longer lease that a slow cable needs, so the city stayed dark until a rescue had come and gone. Two tests of slow lines caught it. A change of the cable's allowance now ends the patch's standing.
