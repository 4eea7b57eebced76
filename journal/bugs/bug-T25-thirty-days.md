# T25: a run without a scenario ended after 30 days

**Found by** an independent tester, a model, from reading the code.

**Cause.** Such a run was a scenario of the greatest length. It then told every machine to stop, and exited 0.

**Fix.** A minute before an event's time or a frame's number would pass its limit, the same command starts another run. The other machines rejoin as
after any restart of the air, epochs go on, and the old record is audited in the background. Widening every frame number, on the air and in the audit,
was too large a change to check.

**Tests.** `tests/testbed/test_moved_records.py` with the limit brought forward, and `test_this_machine.py` for the limit. Nothing ran for 30 days.

**Cost.** Viewers are dark for the length of a start, once in 30 days.
