# T484: a lost store repeated a finished turnover

**Found.** A tester, which is a model, found it in the fix of D100. Once the mesh had ever changed, a lost store with a gateway down left the city dark.

**Cause.** I took an empty store for one whose controllers had moved, and so waited for every former gateway.

**Fix.** `setup` notes whether most controllers were ever replaced at once. Only such a network still waits so. Any other waits, on an empty store, only for old nodes that dial.

**Test.** `test_t484_` in `tests/field/test_turnover.py`.
