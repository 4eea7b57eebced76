# T103: a missing address for viewers stopped the radio

**Found.** An independent tester, which is a model, found it on the real programs.

**Cause.** The keeper ended all of a node's processes when one failed for good.

**Fix.** The viewer server is *spare*: its failure is logged once, and it is tried again each second.

**Test.** `test_t103_f104_` in `tests/standalone/test_keeping.py`.
