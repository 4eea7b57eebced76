# T36: an etcd that hung was replaced late, or never

**Found by** following a lead of an independent tester, a model: a stopped etcd was twice followed by 10 s without a commit. That did not repeat. With three controllers the
others committed within 0.5 s, but the member came back only after 21 s, and a single controller's never did.

**Cause.** A member that did not answer its own controller counted as one without a leader, and an election among all members is never cut short.

**Fix.** An etcd that leaves three probes in a row unanswered is replaced.

**Test.** `test_an_etcd_that_hangs_alone_is_replaced`.

**Cost.** An etcd that is starved of CPU for 3 s is replaced too.
