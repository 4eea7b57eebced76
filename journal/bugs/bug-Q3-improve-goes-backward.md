# Q3: `improve` lowered the rate, or never settled

**Found by** an independent tester, a model (`planning/improve-lowers-rate.py` and `planning/improve-never-settles.py`).

**How it showed.** The lowest rate went 4, 4, 3.2, 3.2, 4 and so on, with everybody spared. On another mesh three plans followed each other for ever.

**Cause.** `improve` kept a plan that the next call's repair changed at once: a step judged by stale needs, since `fit` did not weigh the losses after its last
round, or a fresh plan made over other links.

**Fix.** The first build of 0.3.0 passed both scripts, but 2 of 600 random lossy meshes still lost rate. `fit` now weighs once more, and Q1's fix gives both the
same links. Under loss, `improve` also repairs its own result, and keeps it only if it is still a gain, spares whom it must, and needs no further repair. None
of 600 then lost rate.

**Test.** `test_improving_settles_and_never_lowers_the_rate_or_takes_from_the_spared` in tests/planner/test_lossy_cities.py, on the tester's two meshes and 15
seeded ones.

**Cost.** One more draft for each step under loss.
