# F107: `takeovers.jsonl` was never written

**Found by.** An independent tester, a model, who read the record against the contract.

**How it showed.** No run with two head-ends had the file.

**Cause.** No code wrote it.

**Fix.** A head-end says from which frame it is active. Real and simulated runs write a line whenever that is the other one.

**Tests.** `test_f107_` in `tests/simulation/test_standby.py`, and the first test of `tests/cluster/test_standby.py`.
