# Q9: `plan` did not end on layers of thousands of slots

**Found by** an independent tester, a model, as a lead.

**How it showed.** A mesh of 11 relays with 14 layers of 4,096 slots had not finished after 100 s.

**Cause.** The last step widened each layer a slot at a time, even one that nobody sends. The bound tried all 53,000 rungs from the top down, whatever its
deadline.

**Fix.** A layer that nobody sends is made whole at once. The bound finds by halving the lowest rung that its quickest proof rules out, and goes on from there.

**Test.** `test_layers_of_thousands_of_slots_are_not_tried_a_slot_at_a_time` in tests/planner/test_true_answers.py, which counts the tries.

**Left.** Rungs that do fit are still climbed one by one, which took about 4 s in a frame of 4,096 slots, on a busy machine.

**Cost.** None.
