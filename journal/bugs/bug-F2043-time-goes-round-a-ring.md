# F2043: an overstated delay ratchets clocks ahead in a ring

**Found by** a model as tester, on real processes. Two roofs of a triangle pushed each other 39 frames ahead, and those behind them were dark for minutes.

**Cause.** Each took the other's time plus the stated delay whenever its own link had a burst, and a clock came back at only 1 ms a second.

**Fix.** The delay counts only up to half the quickest round trip, and a clock that is further ahead than a round trip is eased back ([ip-links-as-they-are.md](../ip-links-as-they-are.md)).

**The first fix was not enough.** It passed the script. But in a ring whose links take 1 ms one way and 120 ms the other, half the round trip is too much one way, and clocks still ran 2 s ahead in 40 s. Each reading from the ring agreed with the clock, so it was never eased back. Now the round trip of every link that has lately been first with a stamp is a ceiling, and those clocks stay within 0.05 s.

**Test.** `test_f2043` in `tests/standalone/test_real_links.py`, also with links that are slower one way. The script passes, with a longest wait of 0.9 s.
