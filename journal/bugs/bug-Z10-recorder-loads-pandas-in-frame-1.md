# Z10: on a busy machine the air stood still at frame 100

**Found by** a developer, a model, who ran the real-time tests with over ten runnable processes to a core. Two failed, and both records stood still at exactly frame 100, for 4.07 s and 0.46 s.

**Cause.** The recorder opened its tables in the first frame, and pyarrow's first array imports pandas. That takes 0.27 s of CPU here. The air waits for a recorder that is 100 frames behind.

**Fix.** The recorder does that as soon as it has joined the hub, while the first plan is being made.

**Test.** tests/testbed/test_recorder_start.py.

**Cost.** None. A recorder that needs longer for it than the controllers need for their first plan can still hold the air up, for that much less.
