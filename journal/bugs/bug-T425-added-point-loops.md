# T425: players at an added access point went round in circles after a viewer server died

**Found by** an independent tester, a model, on real processes. 

**Cause.** A new server knows only the founding names until its relay dials. It sent the others to the front port, which sent them back.

**Fix.** A request for an unknown name waits for the relay's first word, during a server's first 1.5 s.

**Test.** `test_t425_…` in tests/viewers/test_new_server.py.

**Cost.** None.
