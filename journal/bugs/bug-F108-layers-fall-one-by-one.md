# F108: a crowd arrives, and a relay's layers change six times

**Found by** a tester, a model, in simulation: three-gates asked for little, and then for much, with nothing failing.

**Cause.** A search took three layers from relays that had not yet asked for them. Each layer takes its own time to arrive, so they ended at different pictures. Viewers, who are 2.5 s behind, saw 5, 4, 3 and 2 layers within 0.15 s.
The rises that followed made up the rest. By the time it was traced, other changes had moved the tester's seed to four changes, but the steps were still there.

**Fix.** A relay notes how many layers each new plan leaves it. When the first of the others ends, all of them do. The rescue and repairs after failures are left out, since radios often fetch those layers in time.

**Cost.** The middle layers go up to a second sooner, and about 0.1 s in the runs traced.

**Test.** tests/relay/test_falling_together.py.
