# E9: `simulate` crashed with eight layers and any loss

**Found by** an independent tester, a model (`air/eight-layers-crash.py`).

**Cause.** An order has a bit for each layer whose repairs are hurried, counted from 1, and the field had eight bits.

**Fix.** It has sixteen. The order's other fields by layer already had room for fifteen layers.

**Test.** `test_e9_...` in tests/simulation/test_other_radios.py, with 8 and 15 layers.

**Cost.** None on the air: an order goes only from a relay to its own radio.
