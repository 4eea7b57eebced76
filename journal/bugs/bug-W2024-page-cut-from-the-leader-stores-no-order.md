# W2024, in part: a page that was cut from only the leader stored no order

**Found by** a tester, a model. A drain was still unstored after 37 s, though the page reached both followers.

**Cause.** Every controller heard a request, but none passed it on.

**Fix.** A follower that hears a leader, and has held a request for 0.5 s, sends it to the other controllers. They check the page's signature as usual.

**Cost.** Such an order takes 0.5 s longer. 0.5.0 cannot read the message, so in format 1 the order still waits, and is listed as waiting.

**Test.** `test_w2024_...` in tests/controller/test_inbox.py.
