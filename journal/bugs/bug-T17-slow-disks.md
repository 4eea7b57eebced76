# T17: slow disks gave outages of 16 s

**Found in** the project's own documents, for disks that do 20 operations a second.

**Cause.** A restart of the controllers waited for about 70 syncs in a row. The first build of 0.3.0 cut that to eleven ([store-syncs.md](../store-syncs.md)).

**Fix.** That, and a founding no longer writes its seed, which took up to two syncs for each copy that it fetched, and two more on each follower. The founders also write their marks side by side.

With every sync slowed by 50 ms (`strace -e inject=fsync,fdatasync:delay_exit=50000` on `benchmarks.store_speed`), a commit took 0.18 s, and the first after restarting all
controllers 1.7 s (worst 2.1, of five). That slows only syncs. A disk really capped at 20 operations a second was not tried, and nor was the outage measured; with a restarted
head-end's lease on top, it may still come near 3 s.

**Tried later** on ext4 over a FUSE file that took 50 ms for each read or write, with 30 relays. Twice each, the three busiest relays died with the leader, and with a restart of every controller: the longest
outage was 1.9 s. With every controller and the head-end restarted it was 2.7 and 2.9 s, which leaves little to spare.

**Test.** `tests/store/test_syncs.py` counts the syncs between a restart and the first commit.

**Cost.** None.
