# W55: a disk was said to have been emptied, and was not

**Found by** a developer, a model, following a tester's lead on real processes. With `controller-1` a link, `disk: empty` was answered 200, and the controller went on from its kept disk. On a frozen disk the answer came long before the deed.

**Cause.** `rmtree` refuses a link. The keeper reported the node dead, and it was healed as after any death, with the disk kept. The answer did not wait for the keeper.

**Fix.** A link now works ([D34](bug-D34-empty-disk-deleted-the-users-files.md)). After any other failure the disk stays owed, as it does when a keeper dies, so each new try asks for it again. The operator is answered once the keeper has done it.

**Not chosen.** An error after a few seconds. A refusal means that nothing happens (W10), and here it still may.

**Tests.** Those that name W55 in tests/testbed/test_orders.py and test_disks.py.

**Cost.** The request stayed open for as long as the disk failed, which was [T73](bug-T73-owed-disk-blocks-actions.md). The record has a `restart` and a `kill` for each try that failed. An `old` disk of which no copy could be kept is an empty one, and only the log says so.
