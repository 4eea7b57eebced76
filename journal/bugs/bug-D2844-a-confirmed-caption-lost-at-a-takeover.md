# D2844, D2742: a confirmed caption was lost, and a refused one was shown

**Found by** a tester (a model), with `confirmed-caption-lost-at-takeover.py` and `refused-caption-is-shown.py` in `finds/fourth-clients/`. **Fixed.** Both scripts pass.

A line that was sent just after the active head-end had been cut off was confirmed, and no viewer got it. A line that a cable held for 4.5 s was aired after the command had said that nobody had seen it.

**Causes.** A line was confirmed as it left the encoder, though its picture might never leave the head-end. And a head-end took a line for its whole duration and 5 s more, while the page gives up after 3 s.

**Fix.** A line is confirmed once a gateway reports a feed with a later picture's base packet (`head_end/delivery.py`). Until then the page goes on asking, so a successor airs it.
In format 2, where every page dates by air time, a head-end takes no line that is 3 s old. The refusal now says only that viewers may not get the line, since an answer can be lost too.

**Cost.** A confirmation waits for the picture's turn in the base layer's queue and for a report, and the command sends one line at a time. A line whose confirmation is lost in a takeover is aired twice.

**Tests.** tests/head_end/test_delivery.py. They use the new class, so only the tester's scripts failed before the fix.
