# D1: one flipped bit on one disk destroyed the newest plan on all three

**Found by** an independent tester, a model. A bit in a plan in etcd's database spread to every controller, which then crashed for good. A bit in the
salvage's revision took epoch 10 back to 1.

**Cause.** Nothing checked what a founding read. The highest revision won unseen, and each founder seeded from its own copy. The first build of 0.3.0 gave
the salvage a checksum, but not the mark, nor anything that 0.1.0 or 0.2.0 had written.

**Fix** (`files.py`). Both files have checksums. Older data has none, but it says everything twice: the revision is also in the head, each epoch is in
its key, its entry and its plan, and zlib checks each plan. So it is checked against itself. The founder puts copies of one revision to a vote, and all
seed from its choice. A founding no longer writes to any disk but its mark: the old contents stay until the new cluster's replace them, a damaged
salvage is kept as `salvage.damaged`, and `etcd/` is read from a copy and removed only when a majority have settled something newer.

**A wrong first rule** counted a damaged mark as a damaged disk. Marks are seldom rewritten, so their damage adds up unseen, and the store would have stopped
with every plan intact. A lost mark now only makes the disk one that has forgotten.

**Tests.** `tests/store/test_files.py` flips every bit of each file. `test_released_stores.py` flips one in etcd's database. `benchmarks.store_faults`
now ends with runs on damaged folders.

**Cost.** `mark` has two more fields, which 0.2.0 ignores. Names of runs and the leader's term in an older folder are still unchecked; neither reaches a plan.
