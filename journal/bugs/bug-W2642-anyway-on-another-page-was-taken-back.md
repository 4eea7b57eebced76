# W2642: an order that was repeated with `--anyway` on another page was still taken back

**Found by** a tester, a model, with an `apply`, and with a drain in format 1.

**Cause.** Only a drain was marked in the store as one that may darken anybody, and only in format 2.

**Fix.** Such an order ends the [stored watch](bug-F2541-a-restarted-page-takes-nothing-back.md). A first fix marked it in the last bit of the request's number, which did not say what it was about.

**Test.** `test_w2642_...` in tests/web/test_take_backs.py.
