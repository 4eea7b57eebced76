# F41: a standby whose round trip wandered round 0.27 s made the leader commit every second or two

**Found by** an independent tester, a model, who tried [F37](bug-F37-far-standby-with-no-majority.md)'s fix on real processes. That fix had caused it. No picture was lost.

**Cause.** A gateway left a head-end's lag out of its report whenever the last claim was over a term old. One such report took the allowance out of the lease, and the next twenty put it back.

**Fix.** A head-end counts until it has been silent for a term, with the lag of its last claim that came in time.

**Test.** `test_f41_…` in tests/head_end/test_slow_lines.py, which failed without the fix. The tester's script gave 11 commits in 20 s before, and 1 after.

**Cost.** A standby that drifts out of range keeps its allowance, of at most 0.3 s, for as long as it is heard.

**Still open.** The next tester, a model, saw 5 to 8 commits in 20 s with a round trip of 0.15 to 0.6 s. The last lag that came in time probably still swings too far. An expected failure in tests/head_end/test_slow_lines.py shows it.
