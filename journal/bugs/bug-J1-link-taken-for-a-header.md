# J1: a link that looked like a header was lost

**Found by** an independent tester, a model (`planning/import-takes-link-for-header.py`).

**How it showed.** Under `node1,node2`, the link between the sites of those names vanished. A row `Site A,Site B,uplink` became the header, and the rows above
it a title.

**Cause.** A row equal to the header was skipped, and the line with the most heading-like cells won.

**Fix.** The header is the first line that can be one and is as wide as the best. A repeated header is a link if it has only ends and names a site. Titles,
comments and repeated headers are all noted.
A later tester found links made up by distance beside a `neighbours` column of one numeric id a row. That now stops the import.

**Test.** `test_a_link_that_looks_like_a_header_is_a_link` and the next in tests/maps/test_rows_and_numbers.py.

**Cost.** None.
