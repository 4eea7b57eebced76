# T74 (open): a cut between a relay machine and its shard's freezes everybody for 2 s

**Found by** an independent tester, a model, who tried T68's fix in network namespaces, with a shard on a machine of its own. Healthy relays were recorded as hung, and the run exited 1. A cut of TCP alone between a relay machine and the air also froze viewers.

**Cause.** Only the path between a launcher and the conductor is tested, and its calls also pass as datagrams. So the shard waits for its relays until the watchdog or TCP gives up.

**Fix.** None was tried, and no test shows it yet.
