# W2029: a page that started logged old plans as new, and dated faults from `setup`

**Found by** a model as tester. After two restarts of the page, `report` listed one drain three times. A roof that had been down for 12 s was said to have been so for 66.

**Cause.** The store gives a new reader its earlier commits, and the log dated each as it came. Standing faults were dated 0.

**Fix.** The earlier commits get one line, which names the newest. A standing fault is "since before this page started", and counts from then. `report` lists once what several pages logged within 2 s.

**Not done.** The store's readers do get a date with each commit, but that is when a member first saw it, which is wrong after the controllers restart. So what happened while no page ran is left out, and not dated.

**Tests.** Those named W2029 in `tests/standalone/test_tallies.py` and `test_night_report.py`.
