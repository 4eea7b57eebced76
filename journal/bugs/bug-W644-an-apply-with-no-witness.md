# W644: an `apply` was neither stored nor refused while the head-end and a controller were down

**Found by** a tester, a model, on real processes.

**Cause.** The contract wants an `apply` in force within 3 s of a majority, or refused. The store commits nothing in that state, but `apply` asked only whether there was a majority.

**First attempt.** The audit called the wait *not judged*. That fixed nothing, and the outside checker still failed the run.

**Fix.** An `apply` is refused whenever the store is known to wait: by the events, by the controllers' word of any wait, or by their word of their disks (W643). The audit again calls one that is taken in such a time a breach.

**Tests.** `test_w644_...` in tests/simulation/test_judges_excuses.py, and tests/faults/test_refused_applies.py.

**Cost.** Such an `apply` must be given again, where it used to be carried out late. One that was taken just before the trouble is [W780](bug-W780-an-apply-that-the-trouble-overtakes.md).
