# F48: a gateway that loses its whole uplink is taken for dead

**Found by** an independent tester, a model, on real processes. A gateway was cut from the head-end and all controllers, with its radio working. It and the three relays behind it were dark for the whole cut, three times of three.

**Cause.** A gateway that was silent on its cable was dead, so all its radio links were down, though a neighbour still heard it. [F17](bug-F17-unfed-gateway.md) covers only one whose reports still come.

**The first fix.** It is still dead at first, so a real death is repaired as soon as before. If a second later no neighbour has lost it, and one that another gateway reaches says that it hears it, it is unfed, as in F17.
In the simulator, four small meshes with and without a reserve were dark for at most 1.8 s, and called no rescue. In 28 swarm runs that kill or pause one of several gateways, none was wrongly taken to be alive.
The tester's script then showed 3.6 s without a picture by the wall clock, at 0.56 of real time at worst, and a clean audit.

**Cost.** Such a district waits a second longer than in F17. A dead gateway whose neighbours all report late would be planned through until they do.

**What that left open.** The gateway keeps its district's facts for its cable, so failures and asks behind it go unheard. Passing them on by radio was not tried: its own stamps draw facts towards it, so the route could loop.
Nobody hears that the district is dark, so with no majority there may be no rescue. If one neighbour later loses the gateway, it is dead again, though another hears it.

**A second tester** found two more cases on real processes. Of two gateways in a row that lose their uplinks together, the farther stays dark, since `_on_air` passes through no silent gateway.
And one is worse than before the fix: relays with another way round used to report by it, and now report to the gateway that is fed by radio. After a second failure among them they stayed on the base layer, or were dark for 5.5 s with
`--no-reserve`, where they had recovered in 1.5 s. The fix stays, because the old bug darkened a district after one fault with the default options.

**Tests.** `test_f48_...` in tests/controller/test_beliefs.py and tests/simulation/test_unfed_gateways.py, which failed without the fix.

## The second fix: it becomes a relay

Facts follow new stamps, and a gateway made every stamp new by adding its pulse. So one with no uplink drew its district's facts, and kept them.

A gateway now counts its uplink as lost when the air has moved the horizon on by over 12 frames since its last feed. It then adds no pulse, and passes facts on like any relay.
That needs no timer and no word from a controller, and cannot loop, since the gateway that brought the newest stamp never gives up. While the head-end is away no horizon moves, so all keep their part.
The controllers take a silent gateway whose own facts come through another for unfed, and not for dead.

| Option | Why not |
|---|---|
| Give up after a silence on the cable | All gateways would give up while the head-end restarts. |
| Let controllers answer every report | With no controller, the head-end's own watch would hear nothing. |
| Delete the first fix's guess | A gateway that is still fed, and only not heard, does not know it until its connection ends after 2 s. The guess covers that. |

**Cost.** Facts that its radio holds as the uplink returns are dropped, and wait for their relays to repeat them. One that has given up and then hears no stamp for 16,384 frames falls silent, like any island.

**Tests.** Five more cases named F48 in tests/simulation/test_unfed_gateways.py: a failure behind it, with and without another way round, two in a row with restarted controllers, no controller, and its later death.
