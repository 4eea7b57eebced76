# E2444: a playing television loses captions that began later

**Found by** a tester (a model), with `finds/second-viewers/television-loses-late-captions.py`. **Open.**

It is what remains of E2061. A television got 3 of 3 French lines, and then 0 of 3 German ones. After its roof restarted it got no French either.

**Cause.** `Texts.captions_for` takes the first lacking language that was ever heard, and `HlsChannel._offered` is only in memory.

**Not tried.** Put the offered languages in the player's token, and choose the first lacking language that has a line in the segment.

**Test.** tests/test_open_finds.py, expected to fail.
