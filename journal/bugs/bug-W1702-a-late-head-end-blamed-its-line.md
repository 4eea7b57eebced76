# W1702: on real roofs, a head-end that was late took its line for thin

**Found by** a model as tester, where one starved moment at the launch cost everybody a minute on the base layer. [W1701](bug-W1701-a-slow-encoder-made-the-line-thin.md) was the same harm from the encoder.

**Cause.** A feed is dated by the frame that it is for. One that left late seemed to have waited in a queue.

**Fix.** While its own feeds leave late, the head-end takes a line's lag to be no more than it last was.

Five relays ran on real processes, and the head-end was stopped for 0.3 s in every 0.35 s, for 3 s. Before, it called the line too slow, and viewers still had one layer 7 s later. Now they had all five within 3 s, in that and three other patterns of stops. Upper layers still fall while it is stopped.

**Test.** `tests/head_end/test_own_lateness.py`.
