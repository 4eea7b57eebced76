# J14: a piece of a neighbour's name became a link

**Found by** an independent tester, a model, on real processes. `Oak Park`, which the file lacked, was linked to `Oak`, and `1,105, 1,106` to site 1.

**Cause.** A cell that is no id was parted at every space or comma, and each piece that is an id was believed.

**Fix.** A comma with a space parts first. A cell stays whole, and is printed as dropped, if half of its words are no ids and it reads as a name (see J15).

**Test.** In tests/maps/test_neighbour_cells.py. The fix of J16 has since replaced this rule and its cost.

**Cost.** Of two names with only a space between them, both are dropped with a note if one is unknown. `Oak 2` is still linked to `Oak`.
