# F1201: a leader that had lost its majority went on waiting for its own patch

**Found by** reading [the new rule for the rescue](../the-size-of-the-trouble.md) again. It was in no release.

**Cause.** A leader calls no rescue for small trouble, and learns that it has no majority only when a commit times out. It then waited for an election as well, past the last moment for the rescue.

**Fix.** A leader whose commit has been under way for 0.6 s counts as no leader, like one whose planner is slow.

**Test.** `test_f1201_...` in tests/simulation/test_without_a_majority.py.
