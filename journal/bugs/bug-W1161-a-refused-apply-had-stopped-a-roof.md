# W1161: an `apply` that was taken back had already stopped a roof

**Found by** a model that checked the judges, in the simulator, before any release had it.

**How it showed.** A file removed one roof and added another on which nobody relied. The new one could not start, so the `apply` was refused, but the removed roof's viewers had been dark for 3 s.

**Cause.** The proof waited only for new roofs that somebody's path needed.

**Fix.** The old roofs and links stand until every new roof that has a path has been heard.

**Weighed.** To put off only the stopping of the roof. The plan without it would still have ceased to feed it.

**Test.** `test_w1161_...` in tests/simulation/test_rollouts.py.
