# F1426: jammed roofs took their mast's repairs

**Found by** charging lost rate to its causes. In rough night 3009 a jammer struck half of a mast's roofs, and the 27 others, whose links were good, had three layers of five for 8 s.

**Cause.** A listener that loses over 30% gets upper layers only from idle slots. But a link that lost 45% in bursts of 300 ms was measured at 0 to 30%, since each burst ended the sample or counted as a cut.

**Fix.** Two gaps of 0.2 s within a few seconds have the same effect as that loss. One does not, so a roof still catches up first after a single cut.

**Test.** `test_f1426_*` in tests/simulation. Its good roofs had under three layers of four for a quarter of the time, and now do for 0.2%. The top layer's slots still go to the jammed roofs' base layer.
