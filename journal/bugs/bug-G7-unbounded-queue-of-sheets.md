# G7: `/links` had an unbounded queue

**Found by** an independent tester, a model, from reading the code. Each request drew a city's codes on the conductor's core, even after its client had left.

**Fix.** The first build of 0.3.0 draws them in the front port's process, and refuses a fifth sheet while four are under way.

**Test.** `test_g7_sheets_of_links_do_not_queue_without_bound`, which failed without the limit. **Cost.** The surplus gets 503.
