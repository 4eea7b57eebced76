# T435: in WebKitGTK the page could stop for good after an outage

**Found by** an independent tester, a model, on real processes. It shows on busy cores.

**Cause.** There were two, and why WebKit does either was not traced. It pauses by itself just as it resumes, which the page took for the viewer's wish. Or its clock stops, while each of the page's jumps still shows a picture, so that the page never took the decoder for stuck.

**Fix.** In WebKit, a pause within 0.2 s of a jump or of resuming is not the viewer's. Two jumps in a row after which the clock has stood bring a new stream.

**Tried or weighed.** The first fix knew only the pause after a jump. The tester's script then showed the stopped clock, and after that a pause at the end of a wait. After four failures in four, it has now passed once, with 14 restarts on busy cores. One pass proves little.

**Test.** `test_t435_…` in tests/viewers/test_moves.py plant a pause at a jump, and a clock that stands, in Chromium.

**Cost.** A viewer's own pause in that moment is overruled.
