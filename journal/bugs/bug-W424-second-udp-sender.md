# W424: a second sender to `listen:udp` was mixed into the show

**Found by** an independent tester, a model, on real processes. 

**Cause.** The door never looked at who had sent a datagram.

**Fix.** Those from another address wait. They are dropped and logged if the present sender goes on, and played if it has been silent for a second.

**Test.** `test_w424_…` in tests/sources/test_odd_senders.py.

**Cost.** A sender that restarts on another port is heard up to a second later.
