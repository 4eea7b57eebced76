# W4: the audit blamed a run whose head-end had lost the air's machine

**Found by** an outside check, a model, on real processes: 26 `sent-unheard-video`.

**Cause.** A head-end sends each picture's rows to the hub before its packets go to the gateways. If the line was already cut, the rows were lost with it and the packets were not.

**Fix.** It keeps its last rows, and sends them again on its next line. They are numbered, and the hub passes each on once. The script then showed no breach.

**Test.** tests/head_end/test_picture_line.py.

**Tried or weighed.** Holding packets until the hub confirms their rows would close the last gap, but adds a round trip to all video. It was not built.

**Cost.** If that head-end dies before the cut is mended, or the run ends first, its last few rows are still missing. That part is open, and the second test is an expected failure.
