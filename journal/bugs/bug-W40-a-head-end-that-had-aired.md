# W40: a restart of the head-end excused outages long after its video was back

**Found by** a reviewer, a model, who had written none of the judges, by comparing the audit's excuses with the outside checker's. 0.2.0 had it too.

**Cause.** If the head-end had been restarted during a loss of the majority, or up to 3 s before, every outage was excused until the majority returned, whether or not the head-end was waiting.

**Fix.** The wait ends when any relay serves the base layer more than 1.3 s after the head-ends last changed, since that video can only be the new one's.

**Test.** `test_once_its_video_is_on_the_air_it_is_not_waiting` in tests/audit/test_promises.py.

**Cost.** None.
