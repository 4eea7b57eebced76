# W111: after a restart of the air's command, viewers at added access points were uncounted or sent away

**Found by** a reviewer and three testers, all models.

**Cause.** An access point's position at its relay follows from every `apply` of the show, and a new command knew only the last. Counts that came before the stored mesh were also never looked at again.

**Fix.** Each keeper's roster says what its relays were last told, and faults/housing.py goes on from that. Storing the positions would have made each commit grow with every access point that ever was. All counts are taken again with each new mesh.

**Test.** The one named W111 in tests/faults/test_order_client.py.
