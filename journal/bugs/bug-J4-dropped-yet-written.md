# J4: a link that was printed as dropped was written

**Found by** earlier outside checks with real maps, made by models.

**How it showed.** A tunnel was listed as dropped, and a bare copy of the same line then became a radio link.

**Cause.** Each line was judged and noted alone.

**Fix.** A line with no fields is whatever the other lines between its sites say. The notes are written once the mesh's links are known, so a cable beside a
real radio is listed as that.

**Test.** `test_no_link_is_both_listed_as_dropped_and_written` in tests/maps/test_rows_and_numbers.py, and dropped-yet-kept.kml in test_words.py.

**Cost.** None.
