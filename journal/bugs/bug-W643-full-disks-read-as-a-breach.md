# W643: with the controllers' disks full, a waiting order read as a breach

**Found by** a tester, a model, on real processes. `run` exited 1 with `video-while-drained`.

**Cause.** No event records a controller that stands aside, so the audit counted a majority.

**Fix.** The record has `disks.jsonl`. That is the controllers' own word, so it excuses nothing: an order that is late only by that time is *not judged*, and is a breach 3 s after the disks are back.

An `apply` that comes once they have said so is refused, and is a breach if it is not (W644).

**Left.** An `apply` whose own write finds the disks full still waits ([W780](bug-W780-an-apply-that-the-trouble-overtakes.md)). An outage that needs a new plan meanwhile still breaks promise 4.

**Test.** `test_w643_...` in tests/simulation/test_judges_excuses.py.
