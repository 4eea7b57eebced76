# Q13: a repair sized new senders for an unusable link, and could return an invalid plan

**Found by** a developer, a model, with random small meshes through the API: 14 of 8,331 got a plan whose gateway had too few slots for the base layer. A controller checks each plan, and would have refused it.

**Cause.** A relay that does not send yet is sized for the median loss of the usable links. That counted every link *into* a reachable relay, so also the way back from one beyond an unusable link.
Where such links are most of them, new senders asked for far too many slots. From 87% the allowance for doubt took the loss past 1, and the need became not a number.

**Fix.** The median is taken over usable links only.

**Test.** `test_q13_…` in tests/planner/test_lossy_cities.py, which failed without the fix. The same fuzzing then found nothing in 17,203 meshes, those 8,331 among them.

**Cost.** None.
