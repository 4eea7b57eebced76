# J21: a site with no position was put beside a stray one

**Found by** an independent tester, a model, in Freifunk Leipzig's map.

**Cause.** Sites were placed outward from all placed ones at once, at the mean of their placed neighbours. One whose only placed neighbour lay 188 km off went there,
although its other links led to the city. A stray among several neighbours dragged the mean as well.

**Fix** (`maps/importing/amid.py`). Unplaced sites that links join are placed together, from the crowd of placed neighbours to which they have the most links. Then each
moves to its most central neighbour if that shortens its links, which deals with a stray that is nearer. Links of over 25 km, the horizon of two roofs of 10 m, are named.

The stray's own link stays as long as it was: the radios reported it, so it is the position that is wrong, and the file does not say which. In the maps of eight
Freifunk cities, four links are named (25, 87, 98 and 188 km). Munich's four links of 19 km to one site look wrong too, and are not named.

**Tests.** tests/maps/test_strays.py.
