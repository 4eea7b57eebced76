# T116: a slow or grainy camera that froze stayed on the air

**Found by** an independent tester, a model, on real processes. 

**Cause.** A freeze counted only if three quarters of the pictures had moved, and under a quarter did in the very next second. A slow camera's sender repeats pictures, and an encoder refines a grainy still for longer than that.

**Fix.** Steady motion, from 5 pictures a second up, is remembered until a sound or a change shows that the still is meant. Stillness is judged against that pace, and 0.4 s of pictures that are all the same also counts. Grain is averaged first, since keyframes that redrew it were taken for changes.
At four strengths of grain and two sizes, freezes found went from 5 of 8 to 8 of 8. Of eight live scenes that merely stood still in silence, one with the faintest grain is taken for frozen, as before.

**Tried or weighed.** The correlation of successive changes told refinement from live grain at 720p, but not after scaling to 360p.

**Test.** `test_t116_a_slow_…` and `test_t116_a_grainy_…` in tests/sources/test_dead_pictures.py.

**Cost.** With grain it takes up to 2.5 s, since until the encoder settles, its pictures change as much as a live scene's.
