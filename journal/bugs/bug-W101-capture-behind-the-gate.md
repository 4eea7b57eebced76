# W101: the trial could not see a late packet

**Found.** A model found it by reading.

**Cause.** It captured on the bridge, behind each link's second check of the deadline.

**Fix.** A second capture, `sent.pcap`, is taken on the links' ports before that check. An overlap in it fails the trial too. Only a socket that is bound to every type of frame is served before the gate.

**Test.** `tests/trial/test_links.py` sends seven late packets past the sender's gate, and counts them.
