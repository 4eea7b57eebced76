# Z2564: a test outran a standby's decoder

**Found by** CI, once. `test_d881_a_standby_shows_the_same_picture` saw the right picture, and then another.

**Cause.** After the first match the test took 30 ticks within a millisecond. If the standby had just used up its decoded pictures, those ticks were a second with none, which brings the slate. With the active head-end stopped at 30 other places, on crowded cores, 1 run of 60 failed so: the picture was the slate, and the standby one tick short of its place.

**Fix.** The test now lets the standby reach its wait. Until then each picture must be the right one or the slate, and after that 30 must be the right one. With the wait, 120 such runs passed. A second reader, a model, found that the first version let a wrong picture pass before the wait, and the check of each picture is theirs.
