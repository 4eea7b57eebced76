# T13: a shard that rejoined a busy air ended the run

**Found by** an independent tester, a model, which killed a shard of a city with 36 gateways and 100 ms frames. The run exited 2 with "the recorder
has died".

**Cause.** The air's snapshot holds the last second's packets and was one message. Past 16 MiB the hub hung up on the recorder, which was fatal.
Cutting it up would not have been enough: a line also hangs up on a peer that is 32 MiB behind, and the frames that were missed meanwhile were sent
all at once.

**Fix.** The snapshot goes in pieces of 1 MiB, each deflated by itself, as fast as the line drains (`testbed/feeds.py`). The missed frames follow in
the same way. If 16 MiB of frames wait for any replica, the air waits for it, as for any slow machine.

**Tests.** `tests/testbed/test_rejoining.py`, with a snapshot of 40 MiB.

**Cost.** The message between the hub and its replicas has changed, so all machines of a cluster need this release. One frame's batch must still fit
in a message.
