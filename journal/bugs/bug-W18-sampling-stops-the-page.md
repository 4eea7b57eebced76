# W18: an exception in sampling stopped the page for good

**Found by** a model, from reading the code. No trigger is known.

**Cause.** The sampling task ended at its first exception, unseen, and the page went on showing its last figures.

**Fix.** The first build of 0.3.0 logs the fault once, says "The page has lost track of the run", sets `lanterncast_monitor_up` to 0, and goes on sampling.

**Test.** `test_w18_the_page_admits_a_fault_in_its_sampling_and_outlives_it`, which failed without the handler. **Cost.** None.
