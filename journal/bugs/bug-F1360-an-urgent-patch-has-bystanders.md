# F1360: an urgent patch costs bystanders a layer (open)

**Found by** a checker, which is a model. With one relay of 120 made blind, two others lost their fifth layer for 3.5 s.

**Cause.** A patch for an overdue relay takes slots at any price, since the leader cannot tell a faulty relay from one whose known links have all failed. It is lifted once that relay has been [given up](bug-F1200-a-patch-stood-for-ever.md).

**Not tried.** The patch could stop buying dear slots once the relay hears two or three senders with paths of their own. That would need new seeds of the disasters, since promise 4 comes first.

**Test.** `test_f1360_...` in tests/planner/test_patch.py is a strict expected failure, on a plan made by hand. Whether a simulated town shows it turns on where the search left free slots.

**Why it stays.** In rough night 3104 a relay went on believing in two dead neighbours for 2.6 s, since silence from a listener on a lossy link is slow to count. So two senders that seem to be heard are no proof, and the dear slots are what then keeps promise 4.
