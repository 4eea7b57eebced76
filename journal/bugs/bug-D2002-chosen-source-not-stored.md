# D2002: `source` exited 0 before it was stored, and a restarted head-end aired the rejected source

**Found by** two testers, both models.

**Cause.** The page did not wait for the store. A head-end that started knew no choice until a commit came, which with no majority is never. Choices were also ranked by the pages' own clocks.

**Fix.** A choice is an order like the others: it is answered once it is stored, and otherwise waits on the page's disk. It still goes straight to the head-ends. Each of them keeps the newest choice on its disk, and takes it up before its first picture. Choices are ranked by air time.

**Cost.** With no majority `source` now takes 7 s and exits 2, though the head-end has switched at once.

**Tests.** `test_d2002_...` in tests/web/test_waiting_orders.py and tests/controller/test_lost_orders.py.
