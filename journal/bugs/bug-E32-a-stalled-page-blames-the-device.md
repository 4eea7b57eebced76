# E32: a page that stood still for over 6 s blamed the device

**Found by** an independent tester, a model (`frozen-page-blames-the-device.py`), in 5 of 14 stalls of Chromium.

**Cause.** A decoder was taken to have failed once 180 pictures had come and none was shown. After a stall, that many may be handled before the decoder's first event.

**Fix.** It must also have had 5.5 s in which the page was running. A wait between two pictures counts for at most 0.3 s, which is more than a crowded server's 0.2 s between writes.
Plain elapsed time would not do, as it includes the stall.

**Test.** `test_e32_…` in `tests/viewers/test_outages.py` hands over the queue in one go, on a virtual clock. It also checks that a silent decoder is still caught.

**Cost.** A decoder that fails in silence during a stall is caught 5.5 s after it, and not at once.
