# W741: the standalone page said "nobody dark" behind a gateway that had lost its cable

**Found by** a tester, a model. A gateway's cable was cut, and then the link that fed it by radio. Three of four access points had no video, and `/status` and `/metrics` counted none.

**Cause.** With no word from a viewer server, the page works out who is served from the plan. It began at every gateway, cabled or not.

**Fix.** It begins only at those that the controllers believe to be fed. So does the page's reason for an access point's rate.

**The same elsewhere.** The audit's excuse for an outage that needs a new plan also begins at every gateway. That can only make it stricter, and no run was found that it blames, so it stays.

**Test.** `test_w741_...` in tests/web/test_reported_view.py. **Cost.** None.
