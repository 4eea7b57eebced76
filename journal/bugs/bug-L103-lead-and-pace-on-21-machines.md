# L103: the lead changed often, and a deputy's air was slow, on 21 machines (not settled)

**Found by.** A developer, a model, in one run ([a-hundred-thousand-viewers.md](../a-hundred-thousand-viewers.md)).

**How it showed.** The lead changed 19 times in two minutes, and under a deputy the air ran at 0.8 of real time.

**Cause.** That entry blames the leader's long turns, and borders that crossed the network in each frame.

**Fix.** Both were changed afterwards. The run needs many machines, which this round does not have, so it was not repeated.

**Tests.** `tests/air/test_far_borders.py` shows that a deputy waits for no border.
