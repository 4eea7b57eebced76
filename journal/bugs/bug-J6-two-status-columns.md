# J6: of two status columns only one was read

**Found by** an independent tester, a model (`tools/import-guesses.py`).

**How it showed.** A link with `admin_status` up and `oper_status` down was kept or dropped by the order of the columns.

**Cause.** The best heading overruled the others, except for `online`.

**Fix.** Any status or type may rule a record out, unless the user names the column.

**Test.** `test_any_of_several_columns_may_rule_a_link_out` in tests/maps/test_words.py.

**Cost.** None.
