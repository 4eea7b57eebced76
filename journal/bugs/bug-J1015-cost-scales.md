# J1015: a link's cost was read on the wrong scale

**Found by** an independent tester, a model (`batman-poor-links`, `olsrd-netjson-costs`).

**Cause.** The scale came from the median alone, whatever the file said that it was, and some scale was always chosen. Protocols were
matched by one spelling, which olsrd itself does not use.

**Fix.** `scales.py` uses what the file calls its figures, and stops where two scales fit. `--scale` settles it. Protocols are matched by family,
and one that names no metric has its default. An infinite cost drops a link under any metric, and overrules its LQ.

**Tests.** `tests/maps/test_scales.py`.

**Cost.** Marks from 1 to 5, and a `tq` that never reaches 100, now need `--scale`. They were read as perfect and as percentages.
