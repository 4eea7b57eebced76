# L110: frame numbers repeated under one key

**Found by** a tester, which is a model, from reading. After all cabled clocks were set back, a recording of the first pass had right tags and right times.

**Cause.** Frames are counted by the wall clock. A gateway never compared its own with its mark, and since S3 a roof dropped its mark once a neighbour answered.

**Fix.** Laps (`mac/keyring.py`). Whoever finds the time before its mark moves the network to a derived key: a gateway as it first sends, and a roof through its challenge. The tag names the lap, so nothing new goes on the cables.
A radio also refuses to tag a frame before its mark.

**Test.** `test_l110_` in `tests/standalone/test_rooftop.py`. The expected failure had asked for a silent gateway. Its successors ask that no packet has the old key's tag, that the street is lit, and that a recording played on time is refused.

**Cost.** After a set-back each tag takes two CMACs and an HMAC, and a relay with no state file drops one packet more as it boots. Relays of earlier builds cannot follow into a lap. A gateway that restarts on another clock within 2 s begins one too, since its mark may be that stale.
If every state file is lost as the clocks go back, nothing can know.

**Not taken.** An offset between the wall clock and the frames, agreed on the cables. `--new-key-at` and the folder's last day are frames that `setup` works out from the wall clock, so both would move, and one wrong year would use up half of the frame numbers.
