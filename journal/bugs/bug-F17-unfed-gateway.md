# F17: a gateway that lost the head-end's cable was never routed round

**Found by** an independent tester, a model, on real processes. The gateway's district stayed on the base layer for good, or with no reserve called one rescue after another.

**Cause.** Controllers kept only the latest time at which any gateway had video, and took a gateway for a source as long as it reported.

**Fix.** A gateway that has had no video for 0.36 s while another has is *unfed*. Its cable counts as a link that is down, so the policy needs no new trigger. `controller/cables.py` gives the planner a mesh in which it is an
ordinary relay, and takes its parent off again before the commit.

**Not chosen.** Counting it as dead is one line, but leaves its own access points, and all that only it reaches, dark for good.

**Test.** tests/simulation/test_unfed_gateways.py. All six cases fail without the fix.

**Cost.** The first repair plans the gateway's whole branch anew. A commit's `down_links` may hold a pair of one gateway with itself.
