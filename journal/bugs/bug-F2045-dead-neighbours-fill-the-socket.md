# F2045: dead neighbours fill a relay's one socket

**Found by** a model as tester, on real processes. With three neighbours off, a healthy fourth was dark for 10 to 28 s of 30. No error in sending was ever logged.

**Cause.** Linux charges a socket for the packets that wait for ARP, and all links shared one.

**Fix.** Each link sends from a socket of its own. They all share the relay's port, so that firewalls see what they saw before. A failing send is logged once for each link and error, and again only after a minute without it. Connected sockets were ruled out, since they keep their source address when a roof's changes.

**Test.** `tests/standalone/test_backhaul_socket.py`. Both scripts pass.
