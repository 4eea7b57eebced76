# L103: the lead changed often, and a deputy's air was slow, on 21 machines (not settled)

**Found by.** A developer, a model, in one run ([a-hundred-thousand-viewers.md](../a-hundred-thousand-viewers.md)).

**How it showed.** The lead changed 19 times in two minutes, and under a deputy the air ran at 0.8 of real time.

**Cause.** That entry blames the leader's long turns, and borders that crossed the network in each frame.

**Fix.** Both were changed afterwards. The run needs many machines, which this round does not have, so it was not repeated.

**Tests.** `tests/air/test_far_borders.py` shows that a deputy waits for no border.

**The long turns were not seen again.** In 5,197 simulated frames of the festival on metropolis-2k, the leader's logic took at most 29 ms of CPU in one frame, and followers wait 150 ms. That leaves out its cables and its store.
A town of seven relays on real processes, beside six busy loops on three cores, kept its leader for the 10 s watched. Neither settles what 21 machines do, and a deputy's pace was not measured.
Starved deputies did change places, which is [T792](bug-T792-starved-deputies-take-turns.md).
