# J3: feet and Web Mercator were read as metres

**Found by** earlier outside checks with real maps, made by models.

**How it showed.** Sites 333 m apart came out 1,094 and 549 m apart, and were not linked.

**Cause.** Whatever stood in a heading's brackets was thrown away.

**Fix.** A unit or projection in the heading or the cell is obeyed, as are compass letters and an order such as `(lon, lat)`. Far from the equator, unstated
coordinates that cannot be UTM stop the import, and `--units` settles it. Other large ones get a note of the doubt.

**Test.** `test_a_stated_unit_or_order_is_obeyed` and the next in tests/maps/test_rows_and_numbers.py.

**Left.** A swap that leaves a map on habitable ground cannot be seen, and nor can Web Mercator within UTM's eastings.

**Cost.** National grids with eastings over 900 km need `--units m`.
