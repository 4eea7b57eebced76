# W31: a backup of a live, capped record was called broken

**Found by** an independent reviewer, a model, who copied in the order that rsync uses.

**Cause.** The cap's mark was copied before the tables, and the cap deleted more files in between. Their transmissions then seemed never to have been sent.

**Fix.** In a capped record the judged part begins at the later of the mark and the oldest file of `sent`, and likewise for `pictures`.

**Test.** `test_a_backup_whose_cap_mark_is_older_than_its_tables_blames_nobody`.

**What stays.** If `lost` is copied after `sent`, and the cap cuts between the two, the oldest losses can still be missed.

**Cost.** A capped record's oldest file can be deleted by hand unnoticed. The report still says from which frame the air was checked.
