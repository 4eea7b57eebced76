# XORs against codes over GF(256)

An XOR decodes at once, but serves only children whose holes fit together. A random linear code serves every child that lacks anything in its span. The two had never run in one transport.

`paths/codes-over-gf256.patch`, for e1f211b, gives the radio both, with the same reports, scheduler, planner and charged bytes. A code mixes what its sender has passed on of 32 packets of
one layer. Hearers eliminate over GF(256) on the coefficients, and report how many equations they lack. A repair that serves no more children as a code goes plain. `SCHEME` in the environment chooses.

Each figure is the worst-served Mbps of one simulation, with its worst 5 s in brackets.

| Case | XORs | Codes | Whichever serves more children |
|---|---|---|---|
| three-hubs, 20% | 6.00 (6.0) | 6.00 (6.0) | 6.00 (6.0) |
| three-hubs, 20% in bursts of 100 ms | 5.10 (3.6) | 4.00 (2.0) | 4.99 (3.6) |
| three-hubs, leaves that lose 40% | 3.82 (3.6) | 3.82 (3.6) | 3.82 (3.6) |
| old-town, 20% | 4.56 (4.4) | 4.54 (4.3) | 4.56 (4.4) |
| old-town-real's festival, seed 2 | 3.21 (2.2) | 3.30 (0.4) | 3.06 (1.2) |
| old-town-real's festival, seed 3 | 3.48 (2.5) | 3.05 (1.3) | 3.49 (1.8) |
| old-town-real's festival, seed 4 | 3.45 (2.5) | 3.49 (2.4) | 3.45 (2.3) |

XORs stay. Codes gained at most a tenth of an Mbps, which is within the spread between seeds, and lost a fifth of the rate on the hubs in bursts, where they were expected to win.
A likely cause, not measured, is that a child can pass on nothing that it lacks of a span until it has all its equations. Codes also need elimination in firmware.

The comparison has limits. Slots were priced for XORs, so a code that needed fewer could not show it. The record does not describe codes, so in all three columns the rate is what relays
say that they served, and promise 4 was not judged. The first runs missed that: the audit struck out every picture that a code had mended, and gave codes 0.5 Mbps on three-hubs.
