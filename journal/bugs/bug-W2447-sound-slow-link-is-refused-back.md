# W2447: `apply` refused to bring back a sound link of 300 ms

**Found by** a tester (a model), with `finds/second-viewers/sound-slow-link-is-refused-back.py`. One `apply` removed the link, and a second, 8 s later, was refused. Given again it worked, as did a link of 30 ms. 0.5.0 does the same.

**Cause.** At launch a slow link is reported down before its first packet arrives, and up soon after, so it counts as flapping for 20 s. Plans avoid such a link while there is another way, and while the `apply` is being proven its old path is one. The trial for giving that path up took the plan's view, and so found nobody fed. [K1722](bug-K1722-a-drain-refused-after-a-restart.md) had fixed this only in the trial of a request. Any link that had been down for a moment met the same refusal.

**Fix.** That trial too counts a link that has flapped as up, if the `apply` has a deadline. On real roofs it has none, so the old path stays until the doubt is over, which is safer.

**Cost.** Under the emulator an `apply` may now move roofs to a link that failed briefly in the last 20 s, as a drain may.

**Test.** `test_w2447_...` in tests/simulation/test_drains_beside_flapping_links.py.
