# F2203 and F2204: on radio interfaces, time crosses only twice the first depth

**Found by** a tester (a model), with `finds/mixed/mast-dies-and-time-runs-out.py` and `finds/mixed/applied-radio-roofs-stay-dark.py`. **Open.**

A street of twelve went dark from the eighth roof, 40 s after its mast was switched off. Roofs that `apply` added beyond
six hops were never lit, and nor were the first radio roofs of a network that began over IP.

**Cause.** `setup` gives every roof one allowance of lateness, from the founding mesh's depth with nothing failed (0 if that
has no radio link). Each hop adds half of it to a clock's bound. Neither the planner nor `drain` nor `apply` knows that.

**Not tried.** The allowance could follow the plan's `hops`, as the senders' shares of the bound already do. A hearer must
know its sender's, so it would have to change with the epoch. A smaller fixed one costs late packets on busy machines.

**Tests.** tests/standalone/test_reach_of_time.py, expected to fail.
