# W2802: the audit accused a roof that had just lost its cable

**Found by** a tester, a model, in a lossy city of 1,400 relays, and then on five roofs. After an `apply` took a roof's cable, `audit` said that promise 3 was broken and exited 1. The outside checker found nothing.

**Cause.** The roof had resent an XOR of one packet that came by its cable and one that came by radio. The audit judged a former gateway's packet twice, as all from the cable and as all from the air, and this was neither.
By the same mistake, a packet that it decoded from an XOR with the help of its cable's would have counted as unheard.

**Fix.** From the frame in which the cable is out, all that the head-end had made by then is entered among what the roof holds. The ordinary rules for sending and decoding then apply to each packet.

**Cost.** None. Nothing that was made later is credited.

**Test.** `test_w2802_...` in tests/simulation/test_judges_of_cables.py. The tester's record now passes too.
