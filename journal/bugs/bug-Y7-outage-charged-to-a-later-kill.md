# Y7: an outage was charged to a kill that came after it

**Found by** the outside checker, on seed 622004, among seven kills in a second.

**Cause.** A relay's feeder was killed in frame 2935 and restarted in 2958. Pictures that were under way lasted until 2978, when the relay went dark. Two more kills took its
path in 2999. The blame looked for a cause at the break, and then up to 1 s after it, because a break is dated from when a picture was due. It looked back only for weaker
evidence. So a failure that was over lost to one that had not yet happened.

**Fix.** A cause is now sought within 0.1 s of the break, then in the second before it, and only then in the second after it. A later failure can explain a break only if
the picture was late already, and an earlier one explains why it was. The page asks the same code.

**Tests.** `test_a_break_just_after_a_short_failure_is_not_charged_to_one_that_had_yet_to_come`, and the seed itself in `test_past_breaches.py`.

**Not chosen.** The nearest cause in time. In this very case the two were 21 frames from the break on either side.

**Cost.** One more constant.
