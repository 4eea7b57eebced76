# D29: a head-end that was away while there were two passed for the only witness

**Found by** the store's model, once it had changes in the number of head-ends (`benchmarks/store_witness_model.py`), and then played on real store processes.

**How it showed.** The only head-end is stopped or cut off. The cluster is set up with a standby, which witnesses some commits, and then without it again. The
first head-end returns with its watermark trusted. With one disk empty and one controller away, the store went on from a stale disk.

**Cause.** D26's fix compared the number of head-ends only at the two ends of a keeper's absence. Nothing recorded that it had changed in between.

**Fix.** Each mark records the number, and a change is treated as one of seats is: it needs every controller, and every mark says so before anything is written.

**Not built:** distrusting a witness whose generation is below some mark's. That also happens when a founding dies halfway, and the store must then go on.

**Test.** The one that names D29 in `tests/store/test_witness.py`, seen to fail. The model finds the loss without the fix, and none in 1,122,399 states with it.

**Cost.** `mark` has one more field, only where there are two head-ends. The first start after a change needs every controller, as it nearly always did. So does the first
start of a folder that an earlier build of 0.3.0 wrote with two head-ends.
