# T666: a cut between only the air's machine and a lone head-end darkened the city

**Found by** an independent tester, a model, on real processes in network namespaces, in 2 of 2 runs. `audit` took it for a head-end that was down.

**Cause.** The head-end got no ticks. It asked for a deputy, but it alone is no quorum, and all the others were content with the hub.

**Fix.** The voters pass on whether their hub serves any head-end. If it serves none, a deputy that hears a quorum and a head-end with no hub takes over. That covers a head-end that starts during the cut, and a pair of which one is dead.
It waits a second first, so that a head-end which comes back and finds a deputy first does not end the record. The air's command does not take the air back while it lacks every head-end.

**Not built.** A way round the cut for the head-end's lines would keep the record going. Its keeper and launcher would need one too, and they notice a cut only after 2 s.

**Tests.** Those named T666 in `tests/air/`. In the tester's cut of 15 s, viewers now lack pictures for 0.7 to 0.9 s, where it was 12.4 s. The delay hides the rest of the break.

**Cost.** As under any deputy, there is no record or operator's page until the cut is mended, and a run with a scenario exits 2.
