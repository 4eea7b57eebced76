# W2: the audit excused an outage as launch, and said "kept" of air at 0.03 of real time

**Found by** outside checks of 0.2.0, by models.

**Cause.** A break is dated from when a picture was due, so one caused by an event at 0 began just before the count, and was given launch's 10 s. And no verdict looked at the pace.

**Fix.** The first build of 0.3.0 mended both. A break after a relay's first picture is launch only if it is over when the count begins. Below 0.9 of real time, promise 4 is
*not shown*, and `audit` exits 3. [The audit's journal](../audit.md) has the reasons, and why exit 0 was tried first.

**Tests.** `TestLaunch` and `TestNotShown` in `tests/audit/test_verdicts.py`.

**Cost.** Scripts must expect exit 3 from `audit`.
