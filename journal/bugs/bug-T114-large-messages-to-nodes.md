# T114: a large `apply` never reached the controllers, or crashed a relay

**Found by** a reviewer and then a tester, both models.

**Cause.** A keeper dropped whatever did not fit its line to a node, and a relay read only the first 64 KiB of a message.

**Fix.** net/passing.py queues what does not fit, and cuts a long message into pieces. With 12,000 added access points each controller also spent 1 ms of every frame comparing two equal alterations, so an alteration now remembers its mesh.

**Tests.** tests/net/test_passing.py.
