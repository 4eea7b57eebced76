# W2784: an `apply` that was taken back needed no cause

**Found by** a model that checked the judges. A product that refused every `apply` after 2.9 s would have passed both.

**Cause.** The contract lets any `apply` be refused within 3 s, and the judges asked no more.

**Fix.** Both now look for a cause: a recent fault, a roof that is down or has not started, a cut, loss, a drain, or another order close by.

- The outside checker calls a simulated take-back with none a breach, `apply taken-back-for-a-cause`. It also takes a lossy link or backhaul in the new file for a cause.
- The audit lists one with none as not judged, so `all_kept` is false.

**Why the audit does not call it broken.** The contract allows it. A slow machine, a thin new cable and a frame with no room all leave no event.

**Cost.** None.

**Tests.** `test_w2784_...` in tests/simulation/test_judges_of_cables.py. W1000's four stories spoil a cable behind the record's back, and now require both judges to say so.
