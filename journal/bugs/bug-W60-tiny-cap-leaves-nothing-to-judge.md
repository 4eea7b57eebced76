# W60: under a tiny cap, a killed run could not be judged

**Found by** an independent tester, a model, who killed a run with `--cap-mb 1` just after a trim. `audit` exited 2, though commits, events and outages were whole.

**Cause.** The only file of `sent` lay in the last second, which is not judged, and the audit took a record with no checked transmission for one whose air never ran.

**Fix.** A cap's mark also shows that it ran. Outages are judged, and promises 1 to 3 are not shown unless broken.

**Test.** `test_w60_…` in tests/audit/test_missing_files.py. **Cost.** Such an audit exits 3.
