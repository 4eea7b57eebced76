# D580: a rehearsal's disk overruled commits that only the marks had witnessed

**Found by** a developer, a model, following a tester's lead on [foreign marks](bug-T581-a-foreign-mark-stays.md). Shown on real store processes, 2 times of 2, and not with the disk left in its place.

The head-end was killed, a restore was rehearsed on a backup, and six more epochs were confirmed. The controllers lost power. Two came back with the head-end, one of them on the rehearsal's disk. The epoch fell from 9 to 4.

**Cause.** Since [D106](bug-D106-a-disk-of-another-line.md) a founding by a majority needs a seed that *holds* what the witness and the watermarks remember. Of the marks it asked only that the seed be higher,
which any later cluster is. With the witness away and the watermarks lost, the marks were the only proof.

**Fix.** The seed must hold every mark's revision. The two now wait, say that they wait for the third, and go on from epoch 9 when it returns.

A mark that a disk brought from another line would then stop such foundings for good, since marks seldom rise. So a disk drops its mark's revision once it keeps contents of a later cluster that do not descend from it.
No revision of the store's own is dropped so: it was on most disks before it was marked, and every later cluster holds it.

**Cost.** Each write of `salvage` also reads `mark`.

**Tests.** `test_d580_…` in tests/store/test_foreign_marks.py, which failed without the fix.
