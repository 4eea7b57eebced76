# W52: the fixes of W4 and W38 turned real breaches into doubt

**Found by** an independent checker of those fixes, a model, who planted a hidden outage beside a lost head-end, and a falling commit after a short log's end. Both went from broken to not shown.

**Cause.** Each fix set a whole span of frames aside. W4's took every relay's claims on trust there, and W38's judged nothing after the cut.

**Fix.** W4: a claim is taken on trust only if the relay could decode up to where the rows end. W38: the whole record is judged, and only the clauses that rest on the short part are dropped, from just before its end.

**Tests.** The two that name W52, in tests/audit/test_unrecorded.py and test_missing_files.py.

**Cost.** None. A break that begins within about 1 s after a lost head-end's last recorded picture is still taken on trust for as long as the unrecorded ones could last.
