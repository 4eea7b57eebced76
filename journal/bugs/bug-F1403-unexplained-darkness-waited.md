# F1403: darkness that nothing explained waited until it was overdue

**Found by** rough night 3104, in which a relay starved for 2.67 s. Its feeder had died just as it was to become a sender, and nobody reported that for 2 s.

**Cause.** A relay says that it is dark after 0.4 s, and overdue after 1 s. The leader patched only at the second word, to give a repair its chance. But no repair was coming.

**Fix.** A dark relay that no known failure has cut off is patched at its first word, with cheap slots only.

**Tests.** `test_f1403_...` in tests/controller/test_size_of_the_trouble.py.
