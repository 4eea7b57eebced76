# W2642: an order that was repeated with `--anyway` on another page was still taken back

**Found by** a tester, a model, with an `apply`, and with a drain in format 1.

**Cause.** Only a drain was marked in the store as one that may darken anybody, and only in format 2.

**Fix.** An `apply` is marked likewise. In format 1 the mark is the last bit of the request's number, which the receipt repeats. It does not say what the order was about, so there any such order among the last four stops a take-back.

**Test.** `test_w2642_...` in tests/web/test_take_backs.py.
