# W17: nothing showed that a packet fits its slot

**Found by** the project's own documents. The air passes packets on as records, and charges for them by adding up constants.

**What was found.** They do fit. All that a hearer reads of a header takes exactly 192 bits, at the widths that a mesh file's limits need, with two flags for a stamp and for notes. No bit is left to mark a coded
packet, but its length does that. A note's route and kind need a joint code, to leave a bit that says whether another follows.

**Test.** tests/air/test_packet_bytes.py packs the packets of a lossy run with a failure, checks each length against the record and `slot_bytes`, and reads them back from their bytes alone. The product did not change, so
it has no fix to fail without. It fails if a header is charged one byte less.

**Cost.** None.
