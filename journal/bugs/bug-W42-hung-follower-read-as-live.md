# W42: a follower whose disk hung read as "Live"

**Found by** an independent tester, a model, which froze a follower's file system and committed some epochs. Nothing was listed until the other follower died too.

**Cause.** Only the controller's own writes were timed. Here etcd's hung first, so it never applied the commit, and the controller had nothing to write. It still named a leader.

**Fix.** The member is judged by what it is for: one that was asked to keep a revision, and has kept nothing for 3 s since, is listed, whatever holds it up.

**Not built:** a write now and then, to find a hung disk before any commit. A process with a thread stuck on a frozen file system cannot be killed, which would
make a harmless fault hold up its keeper.

**Test.** `tests/store/test_copying.py`.

**Cost.** None. A hung disk is still found only at the next commit.
