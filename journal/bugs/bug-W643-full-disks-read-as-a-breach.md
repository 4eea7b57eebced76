# W643: with the controllers' disks full, a waiting order read as a breach

**Found by** a tester, a model, on real processes. `run` exited 1 with `video-while-drained`.

**Cause.** No event records a controller that stands aside, so the audit counted a majority.

**Fix.** The record has `disks.jsonl`. That is the controllers' own word, so it excuses nothing: an order that is late only by that time is *not judged*, and is a breach 3 s after the disks are back.

**Left.** An outage that needs a new plan meanwhile still breaks promise 4.

**Test.** `test_w643_...` in tests/simulation/test_judges_excuses.py.
