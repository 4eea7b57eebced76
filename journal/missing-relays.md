# The inside of a dead district

**The problem** was [F2055](bugs/bug-F2055-large-lossy-cities-starve.md), and before it [T1682](bugs/bug-T1682-repairs-lead-through-a-lost-district.md). When a district of a lossy city loses power, only its rim can be reported. Plans took the inside to be alive, and each repair found one more dead relay, at half a second each.

Two mechanisms should have covered that, and loss defeats both.

- A relay that has lost its path gets a patch. But a relay has a path if it hears any sender, and a dead one inside the district counts.
- A district that comes back within reach gets only the patch until each relay has spoken ([returning districts](returning-districts.md)). But it had never left. Silence on an unusable link proves nothing, so a few such links kept all of it within reach. One plan fed a roof over 15 hops of relays that had been silent for 6 to 14 s.

Each returning roof also reported all its dead neighbours as lost. Those links were counted as a downpour's worst, which called a rescue of 3 s.

## What was built

`controller/missing.py` acts only while four dead relays each have a dead neighbour. A relay is then *missing* if it has been silent since a relay above it in the tree died, or since it lost its last *usable* path. The missing that usable links reach count as returned, so the existing mechanism serves them. Their links do not count towards a downpour, and the living children of the dead are patched.

## What it gains

Each night has lantern-bay's 900 relays on real, one-way links, with gateways drawn at random. A district dies with the leader at 7 s, and its roofs return one by one from 11 to 22 s. The twelve seeds are new, and the two columns differ only in `DEAD_NEIGHBOURS`. `benchmarks/disasters.py trickle` draws such nights for generated towns.

| Six nights each | 30 gateways, 250 die: without | With | 60 gateways, 100 die: without | With |
|---|---|---|---|---|
| Longest outage or starvation, s: median and most | 2.84, 3.17 | 2.16, 2.41 | 2.21, 3.66 | 1.60, 1.85 |
| Nights that break promise 4 | 2 | 0 | 1 | 0 |
| Rescues | 5 | 1 | 0 | 0 |
| Base-only share, % | 11.0 | 3.2 | 1.1 | 1.1 |
| Worst-served Mbps | 1.59 | 1.70 | 1.77 | 1.73 |
| Viewers' mean Mbps | 0.99 | 1.07 | 1.15 | 1.20 |

Patching the children of the dead took one earlier night from 3.03 to 2.70 s by itself, spared another a rescue, and left a third as it was.

Nine new nights each of `disasters.py mass` and `reboot` kept every promise, with at most 2.49 s.

## What failed, and wrong guesses

| Try | Result |
|---|---|
| Only a relay's own word clears it | The nights were as good. But when 12 scattered trunk relays of 120 died, 6 living ones still had only the base layer after 2 s. A listener that is soon fed by another may never report its parent's loss. So two neighbours that still hear it now clear it too. |
| A relay that speaks clears all below it | It did not help those 6, which were children of the dead. |
| Spread the doubt from neighbour to neighbour | Not built. The neighbours of a living sender have nothing to say either, so one slow report would put the whole city in doubt. A subtree has an end. |
| No second plan is repaired while anybody is overdue, so that the repair is quicker | No gain in three nights. |
| Three variants starved relays for over 5 s, and I began to mend that | My copy of the code had mixed two commits, so that the leader heard no relay say that it was dark. |

## What it costs

A living relay that is wrongly in doubt has only what the patch gives it, for up to 3 s. While a district trickles back the leader patches without a break, and commits no improvement. A repair may still lean on the district's rim, where neighbours have yet to miss a dead listener.
