# T81: a second cluster took the first one's viewer ports at its next restart

**Found by** an independent tester, a model, who tried the fix of T80 on real processes. It came from that fix, and needs two clusters whose ports overlap.

**Cause.** The second waited for the ports, where it used to be refused.

**Fix.** A viewer server also claims each address by a name that every cluster shares. Only another program's port is waited for.

**Test.** `test_t81_…` in tests/viewers/test_taken_port.py, which failed without the fix.

**Cost.** One more socket for each relay. Two clusters that write one address differently are not told apart.
