# D110: an `apply` with its access points in another order never stopped what it removed

**Found by** a tester, a model, on real processes.

**Cause.** The desk waits until the stored mesh is the very object that it ordered. Meshes are shared by their `Alteration`, which listed access points as the document did, so one mesh had two.

**Fix.** An alteration lists them in the altered mesh's order. A bridged mesh that equals the installed one had two forms as well, and now has one.

**Test.** The one named D110 in tests/faults/test_order_client.py.
