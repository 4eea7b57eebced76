# J3: links got the wrong loss

**Found by** an independent tester, a model (`planning/import-wrong-link-loss.py`), who also tried outside files.

**How it showed.** A weak radio decided beside an unmeasured one. Percentages were read as shares beside a VPN's larger figure. `--range-m` made the worst link
perfect. An ETX of 0 was perfect, Babel's 65535 was a link, `1,024` was about 1, and the best of many readings counted.

**Cause.** Each measure was read without the rest of its file, and what was known of a pair of sites was spread over three places.

**Fix.** maps/importing/linking.py settles each pair once. An unmeasured radio loses nothing only in a file that measures others, so a map's bare lines do not
erase a table's losses. Readings with a time are averaged. A cost's mark and scale come from the file's other costs, and it stops if they do not tell.

**Test.** The J3 tests in tests/maps/test_rows_and_numbers.py.

**Cost.** Costs such as `1,100` and `1,600`, with no others, are now refused as ambiguous.
