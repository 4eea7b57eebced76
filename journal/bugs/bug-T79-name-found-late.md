# T79: a name that appeared after a machine's command had started was not inherited

**Found by** an independent tester, a model, on real processes. Look-ups later failed, the gateway was restarted, and the city was dark for 14.7 s of the 15 s watched.

**Cause.** Since T70's fix a node inherits its keeper's addresses, but those were looked up only once. What a node found later died with it. The same held for a name that had moved.

**Fix.** A keeper looks for each unknown name every second, and for all names every 10 s.

**Test.** `test_t79_…` in tests/testbed/test_names.py, which failed without the fix.

**Cost.** Those look-ups, where machines are known by name. A name that exists for under a second, or moves within 10 s of the name server's failure, can still be missed.
