# E72: `setup` again gave a new relay a source's port

**Found by** an independent tester, a model, who tried the fix of E51 on real processes. The city then ran on the slate.

**Cause.** New viewer ports were counted upward with no regard for the sources, and sources that have worked are not checked again.

**Fix.** `setup` on a used folder passes over the ports on which its sources listen.

**Test.** `test_e72_…` in tests/testbed/test_setup_again.py, which failed without the fix.

**Cost.** None.
