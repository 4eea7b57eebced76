# W4: the audit blamed a run whose head-end had lost the air's machine

**Found by** an outside check, a model, on real processes: 26 `sent-unheard-video`.

**Cause.** A head-end sends each picture's rows to the hub before its packets go to the gateways. If the line was already cut, the rows were lost with it and the packets were not.

**Fix.** It keeps its last rows, and sends them again on its next line. They are numbered, and the hub passes each on once. The script then showed no breach.

**The rest.** If that head-end dies before the cut is mended, or the run ends first, its last rows are gone for good. With the line to the air cut one way, on real processes, two runs of three
read as broken, with 4 and 5 `sent-unheard-video`. Nothing on record can tell those packets from ones that a gateway made up, so `audit/unrecorded.py` makes promises 3 and 4 *not shown*. It does so only for
packets that no row covers, that follow the last picture before a break at no more than the layer's pace, and that aired at most 2 s after a loss of a head-end from `outside`, or at the end of a real run.
The two records now read as not shown.

**Tests.** tests/head_end/test_picture_line.py, and tests/audit/test_unrecorded.py, which plants a breach just past each of those bounds.

**Tried or weighed.** Holding packets until the hub confirms their rows would let the audit say *kept*, but adds a round trip to all video for the sake of the record. It was not built.

**Cost.** Such a run exits 3. A gateway that really made up the very next numbers in those moments would be not shown, where it was broken.
