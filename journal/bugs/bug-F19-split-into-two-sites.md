# F19: a split into two sites darkens the one without a quorum (open)

**Found by** an independent tester, a model, on real processes.

**Cause.** The active head-end keeps a quorum: most controllers and a gateway. The standby has the other gateway and hears nothing else.

**Fix.** None is possible while no two epochs may share a frame, and no number may name two packets. The first site must go on, and must commit repairs when its relays fail. The standby cannot learn of them.
If it stamped the epoch that it knows, two epochs would run in one frame, and where the districts interfere they would collide. If it stamps nothing, its district is dark. The city keeps promises 1 and 2. Promise 4 has no exception for it, so it is a known issue.

**The last head-end.** One that has lost the other head-end, the majority and one of two gateways stops too, where a lone one would go on. It hears just the same if all those are alive beyond a split.
They in turn hear just the same as if it had died with its gateway, and then promise 4 obliges them to take over. So if it went on, two head-ends would stamp at once. Noting beforehand that the other is dead does not help, since that one may restart beyond the split.

**What it says.** The standby names whom it does not hear (`head_end/wait_watch.py`).

**Test.** `test_f19_…` in tests/head_end/test_necessary_waits.py. One is a strict expected failure.

**Cost.** The district is dark until the split ends, and the audit reports it.
