# W65: SIGTERM exited 0 after an outage that the page had called a breach

**Found by** an independent tester, a model, who tried W56's fix after rebooting a row of 50 hops. `audit` exited 1 on the same record.

**Cause.** After SIGTERM there is no audit, and the conductor knew only of collisions, crashes and standstills. Only the page times outages.

**Fix.** The page also keeps the longest outage that the audit must count too, and gives it to the conductor in the end. Without an audit, one of over 3 s makes the exit code 1.

It is not marked in the record, and never overrules an audit: the page goes by samples, and a size cap keeps every long outage anyway.
An audit at that point was ruled out, since systemd would wait for it before starting the next run.

**Tests.** Those named W65 in tests/web/test_operator_between_samples.py and tests/testbed/test_exit_codes.py.

**Cost.** The exit code misses an outage that is over the limit by less than a sample or two, or by under 1 s if it has not ended. It also misses one beside long bursts, a broken cable or a waiting store. The next run's audit finds those.
