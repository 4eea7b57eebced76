# Z101: the trial's test passed with no video

**Found.** A model found it by reading.

**Cause.** It only compared the exit code with the outcome, and excused any trouble on a busy machine.

**Fix.** It demands video, a route round the killed relay, and no pause over 3 s, with no excuse.

**Test.** `test_twelve_relays_carry_video_round_a_killed_one_and_never_overlap`.
