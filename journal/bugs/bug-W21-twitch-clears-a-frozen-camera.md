# W21: a frozen camera that twitched went back on the air frozen

**Found by** an independent tester, a model, on real processes.

**Cause.** Any change cleared the verdict, but giving it again needed 2 s of motion first.

**Fix.** For 5 s after a thaw, a second of stillness is enough.

**Test.** `test_w21_…` in tests/video/test_switcher.py.

**Cost.** A silent slide that follows a freeze within 5 s counts as frozen too. The operator's Switch overrules that.
