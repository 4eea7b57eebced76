# W1782: a head-end's death was said to darken nobody

**Found by** a model as tester, three times of three, without the emulator. Its darkness was listed as "Video lost with no new failure".

**Cause.** A head-end counts as down after 2 s of silence, and a takeover is over by then.

**Fix.** A head-end or a gateway that is missed takes over the darkness of the last 3 s that had no cause.

**Test.** The one named W1782 in `tests/standalone/test_tallies.py`.
