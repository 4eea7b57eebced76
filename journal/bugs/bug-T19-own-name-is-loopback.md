# T19: a cluster set up with host names never started on Debian

**Found by** an independent tester, a model, on real processes.

**Cause.** Listeners bound the first address of their name, and Debian lists a machine's own name as 127.0.1.1. Diallers tried only a name's first address.

**Fix.** If the machine's own name, or any name for 127.0.1.1, resolves to loopback, the listener binds every IPv4 address. `localhost`, numbers and other names stay on loopback. Diallers try each address.

**Test.** The `test_t19_…` in tests/testbed/test_listening.py.

**Cost.** Such a machine listens on all its interfaces. Actions there need the credential, as on any named host.
