# F2205: a roof that returns beside a neighbour with true time and no video restarts without end

**Found by** a model as tester, on real processes. It restarted 42 times in 30 s, and all behind it were dark.

**Cause.** The first stamp that it heard was that neighbour's last, and a roof restarted at any stamp that was over 3 s old.

**Fix.** It restarts only when no new stamp has come for that long.

**Test.** `test_f2205` in `tests/standalone/test_real_links.py`. The script passes both ways, with a longest gap of 1.3 s.
