# F1407: a trunk and the leader died in a deep, lossy strip

**Found by** simulating a strip of 359 relays and 52 hops, with real links' losses. Two seeds of twelve starved relays for up to 3.5 s. That strip was not kept. A new one of 330 relays showed the same, for 3.29 s.

**Cause.** After one failure the rescue was left until 2.2 s less a lease, whatever the district's depth. The repair's table was late for its switch, so the dark district lost its leases, and either cure then needed 1.3 s to cross it.
A picture that a burst had made late just before the blow added up to a second to that.

**Fix.** A dark district that a table could not cross in time calls the rescue at once. The same run then takes 1.63 s. [The journal](../floods-that-starve-the-base.md#the-strip) has twelve.

**Tests.** `test_f1407_...` in tests/controller/test_size_of_the_trouble.py and tests/simulation/test_deep_districts.py.
