# T484: a lost store repeated a finished turnover

**Found.** A tester, which is a model, found it in the fix of D100. Once the mesh had ever changed, a lost store with a gateway down left the city dark.

**Cause.** I took an empty store for one whose controllers had moved, and so waited for every former gateway.

**Fix.** `setup` notes whether most controllers were ever replaced at once. Only such a network still waits so. Any other waits, on an empty store, only for old nodes that dial.

Even such a network waits for no gateway if a head-end remembers that this set-up has been on the air (`head_end/airing.py`), since every gateway had come back before that.
`setup` counts the changes, so the memory of a mesh does not count when that mesh returns.

**Cost.** It still waits for every head-end and 11 s, as after a move of the controllers, which it cannot tell from this. If the head-ends' disks are lost too, it waits for the gateways.

**Test.** `test_t484_` in `tests/standalone/test_turnover.py`.
