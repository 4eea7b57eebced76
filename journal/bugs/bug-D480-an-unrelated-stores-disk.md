# D480, D483: the disk of an unrelated store overruled two good ones

**Found by** a tester, a model, on real processes. [D106's fix](bug-D106-a-disk-of-another-line.md) caused it: generations follow the clock, so any store that was founded later is higher.
Only the vote of disks held it off, and there was none if the good disks were a release's (D480), or if one had missed the last founding (D483).

**Fix.** A disk is also a stranger if it shares no cluster with a majority that may be of one store. A released disk now votes for the seat that holds it.

**Cost.** Two copies of one released disk count as two votes, until they are written again.

**Test.** `test_the_disk_of_an_unrelated_store_` in `tests/store/test_restored_disks.py`.
