# Sparing the audit its searches of the city

**The problem.** On real links some link becomes usable or unusable dozens of times a second, and the audit searched the whole mesh each time. The aim was 0.2 core-seconds for each second of air at 900 relays.

**Chosen.** The audit knows the whole run, so it knows which links ever fail. It keeps a forest from the gateways that avoids those, and searches only when a link of the forest changes, or one that touches an unreachable relay.

On lantern-bay-real's festival, with 63.5 s of air and the same report before and after:

| | Before | After |
|---|---|---|
| Searches of the city | 4,214 | 14 |
| CPU seconds of `History._replay`, three alternate runs | 12.8, 13.2, 12.5 | 2.9, 2.9, 2.3 |
| CPU seconds of the whole audit, three alternate runs | 32.2, 46.0, 43.1 | 32.1, 27.2, 43.7 |

The machine was overloaded by other work, so the last row shows no sure gain. It is 0.43 to 0.69 core-seconds for each second, and the aim is missed.

Three small changes went in with it, and were not timed alone. Events are read three times less, the check of long bursts looks only at senders near a suspect link, and reachable access points are counted once for each set of relays.

**What is left,** by one profile of 57 s: 12 s to prove which links bursts blocked, which reads `sent` and `lost` a second time; 13 s for the air itself; 11 s in `Blame`, which copies and searches the city for each change of loss; and 3 s to check plans.
