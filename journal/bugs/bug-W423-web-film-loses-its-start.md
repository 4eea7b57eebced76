# W423: a film on a far server lost its first 5 s in every lap

**Found by** an independent tester, a model, on real processes. 

**Cause.** The next lap was opened with a second in hand, and one empty tick then made the source down. It played on unseen while it proved itself.

**Fix.** Such a film keeps 3 s in hand, its next lap takes one request, and it stays up for 3 s more between laps.

**Test.** `test_w423_…` in tests/sources/test_films_go_on.py.

**Cost.** 83 MB more of pictures at 1280x720. After a real outage, a film that has a backup still plays 5 s unseen.
