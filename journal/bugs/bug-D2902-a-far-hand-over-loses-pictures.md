# D2902: a hand-over to or from a far head-end loses pictures (open)

**Found by** a tester (a model), with `finds/fifth-takeovers/far-hand-over-loses-pictures.py`. With one head-end 160 ms away, 12 of 12 planned hand-overs lost 18 pictures or more, and 11 froze viewers for over 0.5 s. At 110 ms 3 of 4 lost pictures, and at 10 ms none lost over 2. Release 0.5.0 is no better.

**Cause, as read.** The notice of the picture at which they change, and the baton's life of one term, do not grow with the round trip.

**Not tried.** Both could follow the measured round trip. The baton's life guards promise 2, so its model must be extended first.

**Test.** tests/test_open_finds.py, expected to fail.
