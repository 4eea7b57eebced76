# F41: a standby whose round trip wandered round 0.27 s made the leader commit every second or two

**Found by** an independent tester, a model, who tried [F37](bug-F37-far-standby-with-no-majority.md)'s fix on real processes. That fix had caused it. No picture was lost.

**Cause.** A gateway left a head-end's lag out of its report whenever the last claim was over a term old. One such report took the allowance out of the lease, and the next twenty put it back.

**Fix.** A head-end counts until it has been silent for a term, with the lag of its last claim that came in time.

**Test.** `test_f41_…` in tests/head_end/test_slow_lines.py, which failed without the fix. The tester's script gave 11 commits in 20 s before, and 1 after.

**Cost.** A standby that drifts out of range keeps its allowance, of at most 0.3 s, for as long as it is heard.

**A wide wander.** The next tester, a model, still saw 5 to 8 commits in 20 s with a round trip of 0.15 to 0.6 s. The allowance followed each swing, down in one commit and up in several. And a line that grows longer is silent for over a term.

So a gateway now reports no less than the lag has been for 20 claims in a row, in about the last 10 s, and a head-end counts until it has been silent for three terms. The plain peak would not do, since any short cut leaves one.
That alone still took four commits to climb, so a line that is long and also wanders gets a whole term at once. In the simulator a minute of such wander made 152 epochs before, and makes 6. The other three tests named F41 cover it, and two failed without it.

**Its cost.** An allowance, which slows each repair by up to 0.3 s, now outlasts the lag by about 10 s, and a dead standby by 0.9 s.
