# Several feeders for each relay

This is a first account of a prototype that is still being measured. `paths/several-feeders.patch`, for 3d0bffe1, has it. `LANTERNCAST_CODED=1` turns it on in `simulate` and `compare`.

The base layer stays on a tree, with today's XORs. The other layers are random linear codes over GF(16), in generations of 32 packets, which relays recode.
A sender may hold fewer slots than the ladder, and a relay counts on all that it hears. Coefficients and reports of rank are charged to the slots.
Relays decode real bytes, and the audit eliminates the recorded coefficients for itself. The real controller, leases, tables and rescue run.

These are worst-served Mbps in lantern-bay's festival on real links, one run each, in the weathers that were used for tuning. Every promise was kept.

| Weather | Tree | Coded, as first written | With the top layer put last |
|---|---|---|---|
| 101 | 2.77 | 3.39 | |
| 102, one-way | 2.62 | 3.20 | 3.62 |
| 103 | 2.71 | 1.98 | 3.63 |
| 104, one-way | 2.57 | 3.51 | |

The patch has changed since those runs. On one rough night of omnis the coded plan gave 2.00 where the tree gave 3.84, so the tree must stay as a choice.
