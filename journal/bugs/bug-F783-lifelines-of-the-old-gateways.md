# F783: a district stayed dark after its cable was pulled

**Found by** a model, in random simulated runs that move cables. F100's fix caused it.

**Cause.** Plans avoid a link that has just flapped, unless it is somebody's only way. That was not weighed again when the gateways changed, so the only link to the former gateway's district stayed out for 20 s.

**Fix.** A change of gateways has the links reviewed.

**Test.** tests/controller/test_links_of_moved_cables.py. **Cost.** None.
