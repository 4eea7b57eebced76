# T74: a cut between a relay machine and its shard's froze everybody for 2 s

**Found by** an independent tester, a model, who tried T68's fix in network namespaces, with a shard on a machine of its own. Healthy relays were recorded as hung, and the run exited 1. A cut of TCP alone between a relay machine and the air also froze viewers.

**Cause.** Only the path between a launcher and the conductor was tested, and its calls also pass as datagrams. So the shard waited for its relays, or the hub for the shard, until the watchdog or TCP gave up.

**Fix.** `testbed/tether.py` sends empty messages and watches the kernel's acknowledgements, which come however slow the processes are. Each group's keeper holds such a line to its shard. A shard on another host
takes part only while that line or a relay answers, so the cut is recorded as the shard's absence. The hub leaves a far shard that it waits for, and whose connection has acknowledged nothing for 0.3 s.

Dropping only the relays' connections was considered first. A relay that is merely detached still counts as live, so the audit would have blamed the system.

**Measured** with six relays, by a viewer on a healthy machine. The tester's cut froze it for 1.9 to 2.1 s before, and 0.2 to 0.4 s after, with exit 0. Four cuts of TCP alone froze it for 0.1 to 1.9 s before, and 0.1 to 0.5 s after. 20 s of 1% loss on either path paused nothing.

**Tests.** tests/testbed/test_cut_off_shards.py. Both cut cases failed without the fix.

**Cost.** One more connection for each group, and twenty empty messages a second on it and on each far shard's. A shard with a machine of its own joins only once its relays' keeper has dialled it.
After a short cut its relays are dark for about a second more, until they notice that their connections have ended.
