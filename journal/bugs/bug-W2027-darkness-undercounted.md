# W2027: the page undercounted darkness at a dead roof, and in a power cut

**Found by** a model as tester. A dead roof with a viewer was "down, nobody dark" for 3 s, and 10.1 of its 13.0 s were counted. Of a power cut of every node, 30 to 50 of 140 to 161 s were ([K1724](bug-K1724-a-power-cut-is-undercounted.md)).

**Cause.** A viewer server's last word outranked its roof's death for 4 s. A relay measured only from its boot.

**Fix.** [Running totals](../running-totals.md), which count the time for which a roof was off. A server that does not answer loses its word at once. The same scripts now count 12.4 of 11.8 s, and 137 of 134 s.

**Cost.** The mark has three more numbers in format 2.

**Tests.** Those named W2027, K1723 and K1724 in `tests/standalone/test_tallies.py` and `test_accounts.py`.
