# T426: a film with only sound kept its backup off the air

**Found by** an independent tester, a model, on real processes. 

**Cause.** A file was up while it gave anything.

**Fix.** It is up only while it gives a picture, as a feed is.

**Test.** `test_t426_…` in tests/sources/test_odd_senders.py.

**Cost.** None.
