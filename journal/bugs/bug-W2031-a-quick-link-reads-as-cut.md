# W2031: a link that is quicker than its file, or a clock within 0.2 s, reads as cut or dark

**Found by** a model as tester, on real processes. The page called links cut and playing roofs dark, for good, and a failover then left them on the base layer.

**Cause.** There were four. A packet from a frame in the future was read as 65,535 frames old. The controller compared its own frame with a gateway's to tell whether there was video. A relay whose clock was behind dated a picture by its own frame, so that a second copy looked like a new head-end's. And a relay that was seeking threw away a keyframe from its future. The tester had found the first two, and the virtual town showed the others.

**Fix.** A packet is dated by its arrival, and the file's delay counts only as far as the round trip bears it out ([ip-links-as-they-are.md](../ip-links-as-they-are.md)). The controller allows for a gateway's clock, and takes facts from up to 0.2 s ahead. A radio remembers the true date of its newest picture, and an early keyframe waits for its time.

**Test.** The three `test_w2031` in `tests/standalone/test_real_links.py`. All three scripts pass.
