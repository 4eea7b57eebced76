# F2620: on real roofs, a gateway with no link crashed for ever

**Found by** a tester (a model). 0.5.0 has it too. A gateway with only its cable and its own viewers was restarted twice a second, and served nobody.

**Cause.** Such a relay counts its frames as one on backhaul does. The task that follows its far ends' names had none to follow and returned, which ended the relay.

**Fix.** The task runs until it is cancelled, as it says. That costs nothing, and holds for any relay with no link.

**Test.** `test_f2620_...` in tests/standalone/test_backhaul_socket.py. In the tester's script the relay then never died, and its viewer got 27 pictures a second. I changed a copy's set-up for that: a roof with no backhaul serves on the network's first port and not on the one in its address, where the script looked.
