# D101: an order was answered as stored while the store held another with its serial

**Found by** a reviewer and then a tester, both models. A `drain` waited for a majority, the air's command restarted, and a guarantee was confirmed by the drain's commit.

**Cause.** Both commands counted on from the same serial, and only serials were compared.

**Fix.** The claim of [D107](bug-D107-orders-before-the-store-is-read.md) gives each desk serials of its own. A controller commits an order that has been waiting before the claim, so both orders stand.

**Tests.** Those named D101 in tests/faults/.
