# W1587: the standalone page guessed at darkness

**Found by** a model as tester. A gateway's restart was given 0.5 s of darkness where viewers waited up to 2.8 s. A refused relay's darkness was charged to "Relay down".

**Cause.** The page took the time for which controllers believed in a break. Blame stays with whatever first stopped a relay.

**Fix.** Relays [measure and report](../measured-darkness.md) their spells. A refusal takes over its relay's darkness.

**Test.** `tests/standalone/test_tallies.py`.
