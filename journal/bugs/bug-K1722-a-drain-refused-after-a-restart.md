# K1722: for 20 s after a gateway's restart, the other could not be drained

**Found by** a model as checker. The refusal named eight access points that would not have gone dark, so a rolling upgrade restarted roofs undrained.

**Cause.** The gateway's only link had failed and come back, so plans avoided it for 20 s unless it was somebody's only way. That was weighed as if drained relays passed video on.

**Fix.** The search for such links knows the drains, and a trial counts a link that has flapped as up.

**Test.** `tests/simulation/test_drains_beside_flapping_links.py`.
