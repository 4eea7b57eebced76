# Z1621: short stalls add up in HLS

**Found by** a model, checking changed tests.

In 0.4.0 a test kept the HLS stream between half a second behind the clock and one ahead, whatever pictures came. It was deleted with the code that it tested.
On the same kind of input, three stalls of 1.33 s now put the playlist 3.9 s behind, and a player holds about 3 s. In 500 random stories, segments were up to 3.2 s apart. This is on a made-up clock, and no real player was tried.

**Cause.** `Reel.add` took its time from each picture, and filled in only a slip of over `SLIP_S`. Nothing bounded the sum of smaller ones.

**Fix.** Slips are measured from a clock that only the first second sets, and a second is closed within 0.45 s ahead of it and 0.95 s behind.

**Test.** The one named Z1621 in `tests/hls/test_segments.py`.

**Left.** In 5 of 1,500 random stories air time jumped before the first second was closed, and the first two were then closed together. That is outside the test's bound, but makes no player wait.
