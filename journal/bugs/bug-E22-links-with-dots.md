# E22: `?layers=1.` gave 400, and access points named `.` or `..` had broken links

**Found by** an independent tester, a model, as leads.

**Cause.** A sentence's last stop was forgiven after a name, but not after a query. And browsers take a last word of dots for a folder, however it is escaped.

**Fix.** The same punctuation is forgiven after `layers`. Links to those two names end in `!`, which is forgiven like a stop.

**Tests.** Those that name E22 in `tests/viewers/test_server.py`. **Cost.** None.
