# F281: relays switch late behind a line that has just grown longer

**Open. Found by** a model, by taking [K4's excuse](bug-K4-a-head-ends-word.md) out of the audit. Simulated only.

A line's delay grew by 0.3 s. At the switch that brought a longer lease, three relays used the old epoch in their turns for up to three frames. Nothing collided.

**Cause.** `Lessor.switch` starts an epoch one old lease ahead, and that is the lease which has become too short.
Waiting for the longer of the two should cure it, but would delay every repair and rescue whose lease is longer, at promise 4's cost. It needs the line's measured lag instead. Neither was built.

**Test.** `test_f281_...`, expected to fail, with a ceiling of 30 frames.
