# W63: the audit excused a wait that a lone head-end no longer needs

**Found by** the developer of F15's stopgap, a model. With the stopgap disabled, a head-end that restarted with no majority left the city dark, and the audit said *kept*.

**Cause.** The excuse was older than the stopgap.

**Fix.** In a record of 0.3.0 with one head-end, the audit and the outside checker each excuse the wait only while a gateway is down, uncabled, or has not served video from its cable since it started.
Those are the cases in which it cannot vouch. Older records keep the wider excuse.

Two head-ends that have both restarted are still excused, as promise 4 allows. That wait is not shown to be impossible, and stays open under F15.

**Tests.** Those named W63 in tests/audit, tests/outside and tests/simulation.

**Cost.** A stopgap that fails, as over a slow line, now fails the run's audit.
