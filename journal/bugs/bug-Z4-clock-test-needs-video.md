# Z4: the test of undisciplined clocks also needed video

**Found by** an outside check, a model, in which it failed one run in seven.

**Cause.** After it had seen a collision, the test waited for the run to count. That needs video at every access point, which a mesh that collides need not deliver.

**Fix.** It waits for 250 more frames instead, since the last 2 s of a run that never counted are not judged. It still needs a collision on the page, one in the report and exit 1, and now
also that promise 1 is the one called broken. The mesh, seed and options are the same. A reviewer who did not write the change, a model, found it as strict as before.

**Test.** `test_relays_that_trust_their_own_clocks_collide`.

**Cost.** None.
