# W57: the page said Live, and no alert fired, while the record was not being saved

**Found by** an independent tester, a model, as a lead.

**Cause.** A saver that failed only wrote a line to the log, and one whose disk hung said nothing. The recorder is another process, and told nobody.

**Fix.** A saver says why it is not saving, after an error or 3 s without an answer. The recorder sends that on with its progress. The page lists it as down, and `LanterncastRecordNotSaved` fires after 15 s.
A stopped viewer server also had a metric and no alert, so it now has `LanterncastServerStopped`.

**Tests.** Those named W57: one obstructs each writer of a real run in turn, and one hangs a save. The rules are in tests/web/test_operator_alerts.py.

**Cost.** None.
