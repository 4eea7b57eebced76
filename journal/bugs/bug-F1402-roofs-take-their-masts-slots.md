# F1402: a patch gave a mast three slots, and its roofs then took two

**Found by** tracing [F1400](bug-F1400-acknowledgements-crowd-out-facts.md).

**Cause.** [F1204](bug-F1204-a-mast-that-hears-again-stays-dark.md)'s extra slots counted as spare, so the next senders of the same patch took them at almost no price. The base layer fills one slot, so the mast could mend nothing.
Those senders also took every slot that the lit masts held for their own roofs' losses.

**Fix.** A sender's slots for loss are priced by its listeners, each shared among the senders that it hears. One with three dark listeners gets twice the base layer's slots, and one with nine three times. The rule for masts of eight lone roofs is gone.

**Tests.** `test_f1402_...` in tests/planner/test_patch.py.
