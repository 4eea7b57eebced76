# W2447: `apply` refuses to bring back a sound link of 300 ms

**Found by** a tester (a model), with `finds/second-viewers/sound-slow-link-is-refused-back.py`. **Open.**

One `apply` removes the link, and a second, 8 s later, is refused. Given again it works, as does a link of 30 ms, or one that never was there. 0.5.0 does the same.

It has not been traced.

**Test.** tests/test_open_finds.py, expected to fail.
