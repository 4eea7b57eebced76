# J2440: `import` took a traffic column for a capacity

**Found by** a tester (a model), with `finds/second-viewers/traffic-read-as-capacity.py`. **Fixed.**

A fibre stated as 1,000 Mbps became 0.2, from its `rx_mbps`.

**Cause.** J2037's fix read any rate with a direction as a capacity.

**Fix.** Beside a whole link's capacity, a heading that names only a direction is not read (`_beside_a_capacity`).

**Cost.** It hid `Downstream` too, which was [J2601](bug-J2601-a-capacity-hid-other-rows-directions.md). With no capacity, `rx_mbps` is still taken for one.

**Test.** tests/maps/test_backhaul.py. It failed before the fix.
