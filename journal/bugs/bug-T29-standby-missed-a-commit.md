# T29: a standby that had missed a commit took over and sent nothing

**Found by** an independent tester, a model, on real processes.

**Cause.** It inherited the epoch's number but lacked its commit, so its status said epoch 0. Controllers answer that only with a proof, which needs a majority.

**Fix.** The status names the inherited epoch, and any controller that holds that commit or a later one sends it.

**Test.** `test_t29_…` in tests/head_end/test_takeover.py.

**Cost.** One more field in the status.
