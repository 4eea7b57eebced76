# W73 (open): a machine that `setup` has moved relays away from can keep their role

**Found by** an independent tester, a model, on real processes. The old machine's command was left running, and rejoined the restarted air first. The new machine was refused, the front port sent viewers to it, and the page said "Live".

**Cause.** Machines need not agree on hosts, and only a head-end's keeper compares its address with the air's. A relay keeper is not told where viewers are sent, and tells only its ports.

**Not fixed.** The fix is to put each group's `viewer_host` in `Welcome`, and to refuse with `listens_at`, as a head-end does. That changes the keepers' protocol, and there was no time left to try it across machines.
Judging by the address that a keeper dials from was rejected, since that differs from its viewers' behind NAT or on a second network. Putting hosts in `agreement` would refuse machines that name one host differently.

**Test.** An expected failure in tests/testbed/test_setup_again.py.
