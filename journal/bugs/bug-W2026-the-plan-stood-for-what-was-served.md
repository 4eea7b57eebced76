# W2026: the page gave the plan's layers as served

**Found by** a model as tester. Behind a link of 0.6 Mbps, 86 of 98 readings gave everybody 1.2 Mbps and called an unmet guarantee met. An added access point was "served" while its roof answered 404. [W1703 and W1788](bug-W1703-layers-by-the-plan.md) are the same.

**Cause.** Relays did not report their layers or their access points, so the page worked both out from the plan and the mesh.

**Fix.** They [report both](../running-totals.md). An access point that its roof does not serve is dark, as `starting`. A guarantee is met only by a fresh account.

**Failed attempt.** With accounts alone, 4 to 6 of 99 readings still gave the top rate as the lowest. The roof's link was thought too lossy for 3 s at each probe, so it was left out as unreachable. A roof that reports video now counts.

**Cost.** In format 1 no rate is known, unless the page reaches the roof's viewer server. `guarantee` then exits 1, and says why.

**Tests.** Those named W2026 and W1788 in `tests/standalone/test_tallies.py`.
