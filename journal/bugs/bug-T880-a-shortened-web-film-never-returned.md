# T880: a film on the web that was replaced by a shorter one never played again

**Found by** a tester, a model, on real processes. Viewers kept the slate, and the server was asked four times a second.

**Cause.** The server answered 416 to a range beyond its new end, and that was retried like a broken connection.

**Fix.** 416 means that the film has changed, so it begins again, as it does for another length.

**Test.** `test_t880_…` in tests/sources/test_changed_servers.py. **Cost.** None.
