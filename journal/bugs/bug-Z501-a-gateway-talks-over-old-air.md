# Z501: a gateway talks over another's air that is far behind

**Found by** a checker, a model, who saw that G102's fix had cut a test's wait from 100 frames to 70.

**Cause.** That fix took air over 0.4 s behind for a recording, from 3 s after the gateway's boot. But another gateway keeps such air going even with no head-end, and the two would collide.

**Fix.** All air counts while another gateway is on the cables, and for 3 s after. With no other there, the 70 frames stand: G102's test gives the same packets, and demands a start within 3.5 s.

**Test.** `test_z501_` in `tests/standalone/test_precedence.py`, for 100 and 900 frames. It was not tried on real processes.

**Cost.** A recording made while a gateway was off the air can hold it back for its length, if another is on the cables. It cannot hold the one that was last on the air.
