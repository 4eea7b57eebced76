# F48 (partly open): a gateway that loses its whole uplink is taken for dead

**Found by** an independent tester, a model, on real processes. A gateway was cut from the head-end and all controllers, with its radio working. It and the three relays behind it were dark for the whole cut, three times of three.

**Cause.** A gateway that was silent on its cable was dead, so all its radio links were down, though a neighbour still heard it. [F17](bug-F17-unfed-gateway.md) covers only one whose reports still come.

**Fix.** It is still dead at first, so a real death is repaired as soon as before. If a second later no neighbour has lost it, and one that another gateway reaches says that it hears it, it is unfed, as in F17.
In the simulator, four small meshes with and without a reserve were dark for at most 1.8 s, and called no rescue. In 28 swarm runs that kill or pause one of several gateways, none was wrongly taken to be alive.
The tester's script then showed 3.6 s without a picture by the wall clock, at 0.56 of real time at worst, and a clean audit.

**Cost.** Such a district waits a second longer than in F17. A dead gateway whose neighbours all report late would be planned through until they do.

**Still open.** The gateway keeps its district's facts for its cable, so failures and asks behind it go unheard. Passing them on by radio was not tried: its own stamps draw facts towards it, so the route could loop.
Nobody hears that the district is dark, so with no majority there may be no rescue. If one neighbour later loses the gateway, it is dead again, though another hears it.

**A second tester** found two more cases on real processes. Of two gateways in a row that lose their uplinks together, the farther stays dark, since `_on_air` passes through no silent gateway.
And one is worse than before the fix: relays with another way round used to report by it, and now report to the gateway that is fed by radio. After a second failure among them they stayed on the base layer, or were dark for 5.5 s with
`--no-reserve`, where they had recovered in 1.5 s. The fix stays, because the old bug darkened a district after one fault with the default options.

**Tests.** `test_f48_...` in tests/controller/test_beliefs.py and tests/simulation/test_unfed_gateways.py, which failed without the fix. The second file has an expected failure for what is left.
