# W9: a node that died and was restarted at once got no line, and its crash went to another failure

**Found by** two independent testers, both models. The first build of 0.3.0 still had it.

**Cause.** The log compared samples 0.1 s apart, and a first restart comes within a frame. Causes came as a bare count, and were added to the latest line.

**Fix.** The log also takes the run's recorded events. Each gives its cause to the line of its own nodes. One that no sample saw gets a line, and is shown to the code that divides the darkness.
A crash of a viewer server or front port gets a line too.

**Tests.** `tests/web/test_operator_between_samples.py`, and `test_w9_the_page_gets_each_event_once`. **Cost.** None.
