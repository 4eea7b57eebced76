# T38: a cluster could not start once `viewer_host` was another name of the air's machine

**Found by** an independent tester, a model, who followed the documented edit. The air exited 2 at every start, with "Address already in use".

**Cause.** Each relay machine directs viewers on the front port's number. Whether it was the air's machine was decided by comparing `viewer_host` with the front's host, as text.

**Fix.** A group on the air's own machine gets no such port, whatever its viewers call it.

**Test.** `test_relays_on_the_airs_machine_leave_it_the_front_port`.

**Cost.** If `viewer_host` is a second address of the air's machine, the front port is not served on it.
