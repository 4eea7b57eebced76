# F2645: a second `apply` ended the watch on the first

**Found by** a tester, a model. While the lossy way round of one `apply` was being watched, a second only added an access point. The way round then failed, nothing was taken back, and a roof was dark for 13 to 15 s of 25.

**Cause.** A take-back applied the earlier mesh whole, which would have undone the second order too. So the watch ended with any later `apply`.

**Fix.** The watch goes on. After a later `apply`, the take-back puts the roofs, links, cables and access points that the first removed back into the newest mesh, by id, and leaves the rest alone.

**Cost.** None. If two files that both remove something fail together, only the first is taken back, and the page lists the other as refused.

**Test.** `test_f2645_...` in tests/web/test_take_backs.py.
