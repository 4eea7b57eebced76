# T68: a one-way cut to a relay machine froze every other viewer for 1.9 s

**Found by** an independent tester, a model, in network namespaces.

**Cause.** A lost machine was known by its silence. One that could send but not receive went on beating, so the air waited for its shard until TCP gave up.

**Fix.** The conductor calls each far launcher at every beat, and a beat counts only if it answers a newer call. The same script then froze viewers for 0.07 to 0.28 s.

**Test.** `test_t68_…` in tests/testbed/test_silent_machines.py. It uses the new message, so only the tester's script shows the old code failing.

**Cost.** Twenty more small messages a second to each machine. A stall of 0.3 s in either direction now pauses it.
