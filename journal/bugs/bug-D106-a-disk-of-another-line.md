# D106: one disk from before a restore overruled the other two

**Found by** a tester, a model, on real processes. All three controllers were restored from a backup, and orders were confirmed. One controller was then restored from a newer backup of the line
that had been given up. The epoch fell from 17 to 7, and a drain was lost.

**Cause.** A founding took the highest revision on any disk. That is right within one history, but a restore forks it, and both branches counted their generations on from the backup's.

**The same mistake elsewhere.** `Disk.keep` wrote nothing if the file had a higher revision. So such a disk, admitted to a working store, acknowledged every commit and kept none.

**Fix.** `controller/store/ancestry.py`.

- The contents list the revision at which each of the last 64 clusters was left. A disk that has gone past a revision which most disks wrote, and does not hold it, is left out of a founding.
- A founding by only a majority also needs its seed to hold what the witness or the watermarks remember, and not only to be higher.
- A generation is at least the founders' median clock, in seconds since 2026. So clusters of two branches have different numbers, and the restored line outranks the one given up.
- `Disk.keep` replaces a file of another line, and leaves it as `salvage.overruled`.

**Wrong guesses.** The clock alone passes the tester's script, but then a disk from a later rehearsal of a restore always wins. A vote of disks alone is unsafe: a disk with a swap that reached nobody else,
copied to a second controller, would outvote the true newest. So each file says which seat wrote it, and seats are counted. The first version set the file aside only if it was higher than its replacement,
which after a founding it never is.

**What is left.** If only one disk has the new line, one has the given-up line and the third has neither, nothing but the clocks can tell them apart.

**Cost.** Up to 1.3 kB in each `salvage`. Released files open unchanged. Revisions are now much larger numbers.

**Tests.** `tests/store/test_restored_disks.py`. The exhaustive model of the store now has the ancestry, and shows that the vote never drops what was shown.
