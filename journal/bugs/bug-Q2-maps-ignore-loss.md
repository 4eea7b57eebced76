# Q2: maps showed 6 Mbps behind an unusable link

**Found by** an independent tester, a model (`planning/export-full-rate-behind-unusable-link.py`).

**How it showed.** The GeoJSON and `explain`'s map gave five layers to a relay whose only link loses 60%.

**Cause.** Both walked the tree with no regard to loss.

**Fix.** Both take their layers from `layers_under_loss`, as the score does.

**Test.** `test_maps_show_nothing_behind_an_unusable_link` in tests/planner/test_true_answers.py.

**Cost.** `receives` is 0 there, although a little of the base layer may get through.
