# Z862: the trial's two captures ended at different times

**Found by** a developer, a model, in the captures of [Z860](bug-Z860-between-gates.md). `air.pcap` ran on for 0.57 s after `sent.pcap`, which hid 97 of 198 lost packets.

**Cause.** Closing a packet socket is slow, `sent.pcap` has one for each relay, and the relays went on sending meanwhile.

**Fix.** Both keep only what the kernel stamped before one moment.

**Test.** `test_z862_…` in tests/trial/test_edges.py.

**Cost.** None. The comparison of the two counts is stricter.
