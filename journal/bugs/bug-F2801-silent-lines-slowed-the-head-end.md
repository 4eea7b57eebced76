# F2801: gateways that lost their cables slowed the head-end

**Found by** a tester, a model. In 1,400 relays with 200 gateways, cutting 100 cables slowed the air to 0.35 of real time, and an `apply` that left 10 gateways slowed it to 0.06. A real head-end runs the same code.

**Cause.** A line that is overdue gets only the base layer, and is owed the rest for up to 10 s. Each feed filtered that whole debt and made it a heap again, and so did each report. A removed gateway's line stays overdue for good.

**Fix.** Upper layers that may not go yet are held as they came, a feed at a time, and expire from the front. They join the heap only once they may be sent. The heap is rebuilt only when something in it has expired or no longer fits.

**What it gave.** With 10 s owed, a feed of four frames costs a silent line 11 µs in place of 1,713. The old and new backlogs gave the same packets, waits and stale layers in 150 random histories of 2,500 frames.
The tester's script, with 12 of 16 cables cut, now ends at 0.99 of real time with the head-end on 16% of a core, as before the cut. So does its case with `apply`.
With 100 of 200 cut, the air stayed at 0.97 or more, where it had fallen to 0.32. On real roofs, with 14 of 16 cut, an untouched gateway's longest gap was 0.1 s, where it had frozen for 1 s. Each is one run.

**Left.** A removed gateway's line is still kept and fed, at that small cost.

**Test.** tests/head_end/test_backlog.py.
