# J4: positions and sites were missed

**Found by** an independent tester, a model (`planning/import-node-id-loses-fields.py` and `planning/import-small-misreadings.py`), and by earlier outside checks.

**How it showed.** `node_id` hid positions, statuses and counts. Positions in a table of links were not read. Radios on one mast were dropped as repeats, and a
stale copy of a router took the live one's id. A title in braces was refused as JSON.

**Cause.** Each was a guess from too little: one key, one character, or only the fields that were read.

**Fix.** A file with flat positions is no meshviewer file. maps/importing/ends.py reads the positions of links' ends. Sites with no id are repeats only if their
whole records are equal. A site in service has first claim to an id. A bracketed line above a table is a title. The first build of 0.3.0 had mended nested and
wrapped lists and `site_type`.

**Test.** The J4 tests in tests/maps/test_rows_and_numbers.py, and the first two in test_records_and_fields.py.

**Cost.** None.
