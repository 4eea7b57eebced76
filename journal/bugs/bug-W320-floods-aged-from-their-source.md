# W320: the emulator dropped a flood that a real radio would have passed on

**Found by** `tests/mac/test_agreement.py`, once signatures had made floods longer. With slots of 128 bytes, a radio by itself still held a piece that the emulator's had dropped.

**Cause.** Notes are kept for a second. The emulator's radios passed on a piece's address, so its second ran from when it entered the district. A radio by itself can only count from when it heard it.

**Fix.** A piece is stored afresh for those to whom it is news.

**Cost.** More of the notes' store is used: at most 5.4 of 11.6 MB in one disaster of 900 relays.

**Test.** That one, with 128 bytes.
