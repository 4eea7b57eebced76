# W73: a machine that `setup` had moved relays away from could keep their role

**Found by** an independent tester, a model, on real processes. The old machine's command was left running, and rejoined the restarted air first. The new machine was refused, the front port sent viewers to it, and the page said "Live".

**Cause.** Machines need not agree on hosts, and only a head-end's keeper compares its address with the air's. A relay keeper is not told where viewers are sent, and tells only its ports.

**Fix.** `Welcome` has each group's place, and a keeper refuses to join if viewers would be sent elsewhere, as a head-end's does. Its command ends with the reason, and the role is free for the new machine.
Until that has it, the relays count as paused, and so as dark. A machine that serves on all its addresses compares the group's `host`.

Judging by the address that a keeper dials from was rejected, since that differs from its viewers' behind NAT or on a second network. Putting hosts in `agreement` would refuse machines that name one host differently.

**Test.** The one that names W73 in tests/cluster/test_setup_again.py.
