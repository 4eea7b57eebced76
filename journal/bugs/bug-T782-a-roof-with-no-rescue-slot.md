# T782: a roof that replaces the only path may find no rescue slot (open)

**Found by** a model, in a unit test, while it fixed T723.

**Cause.** In a crowded frame no slot may be free, and the removed roof keeps its own, since it may be put back. The rescue then brings nothing to those behind the new roof.

**Weighed.** The `apply` could be refused, as for a gateway. But any removal from a crowded city may thin the rescue in the same way, and the contract allows those. No fix was tried.

**Why the old roof's slot cannot simply be handed on.** In the test's city all relays interfere, and the rescue and the turns use all 20 slots: the new roof's turn takes the last free one.
A relay has no disk, so after a reboot it sends in the rescue slots that it was installed with, before it has any table. A removed roof that is put back would so collide with its heir, and break promise 2.
A fix needs a way to take an installed slot away, which amendments cannot do. Letting a roof send in the slot of its own turn might cure the test's city, but not a fuller one. Neither was built.

**Test.** The expected failure in tests/controller/test_rescue_of_new_gateways.py.
