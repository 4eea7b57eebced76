# T782: a roof that replaces the only path may find no rescue slot (open)

**Found by** a model, in a unit test, while it fixed T723.

**Cause.** In a crowded frame no slot may be free, and the removed roof keeps its own, since it may be put back. The rescue then brings nothing to those behind the new roof.

**Weighed.** The `apply` could be refused, as for a gateway. But any removal from a crowded city may thin the rescue in the same way, and the contract allows those. No fix was tried.

**Test.** The expected failure in tests/controller/test_rescue_of_new_gateways.py.
