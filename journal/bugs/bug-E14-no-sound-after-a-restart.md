# E14: a head-end that restarted while its film was away never had sound again

**Found by** an independent tester, a model, on real processes.

**Cause.** Whether there is a sound track was settled as the process started.

**Fix.** [E3's](bug-E3-sound-track-changes.md): a file always has one.

**Test.** `test_t31_e14_…` in tests/head_end/test_launch.py.

**Cost.** None beyond E3's.
