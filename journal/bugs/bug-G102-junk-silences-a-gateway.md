# G102: junk kept a gateway silent

**Found.** An independent tester, which is a model, found it on the real programs. Twenty frames a second with no valid tag kept the city dark after a change of key.

**Cause.** A starting gateway waits for air of another time to fall silent, and counted every Ethernet frame as air.

**Fix.** `standalone/precedence.py` counts only packets with a right tag. That alone would let a recording do the same. So they must also be newer than the gateway's mark and than each other, and air that is over 0.4 s behind counts only for as long as relays outlast their gateway.

**Test.** `test_g102_packets_with_a_wrong_tag_do_not_hold_a_gateway_back` and `test_g102_an_endless_recording_does_not_keep_a_gateway_silent`.

**Cost.** A network from another folder now looks like junk, so it must be stopped before its successor starts.
