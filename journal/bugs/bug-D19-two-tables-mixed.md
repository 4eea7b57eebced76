# D19: after a takeover, relays ran one epoch's rows under another's number

**Found by** an independent tester, a model, on real processes: thousands of collisions, which went on after every fault had ended.

**Cause.** A relay takes "the rows that have changed since epoch b" if it holds any epoch from b on. That is sound only if the author saw every epoch in between. A head-end floods an epoch's rows before the
arbiters hear of it, so its successor could inherit an older epoch and never see that one. A row that the unseen epoch moved, and the next moved back, was then not among the changes.

**Fix.** A head-end's table now takes in every commit that it hears, announced or not, and where an epoch is missing it counts every row as changed. So the changes never rest on what a predecessor did.

**Wrong guess.** Sending a tenure's second table whole would not do. The successor may be told of an older commit first, and skip the flooded one in its third.

**Another cure** was built too: to hold an epoch's rows back until the arbiters know of it. It passed on real processes, and was taken out again, since it adds state to the head-end and makes fewer takeovers seamless.

**Tests.** tests/messages/test_tables_across_tenures.py, in three orders, and `test_d19_…` in tests/head_end/test_takeover.py.

**Cost.** A head-end that misses a commit floods a whole table once. Rows that a skipped commit moved and the next moved back are flooded too.
