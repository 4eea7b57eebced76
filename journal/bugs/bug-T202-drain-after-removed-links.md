# T202: a drain soon after an `apply` left two roofs dark that had a way round

**Found by** `swarm --seed 17 --relays 20 --head-ends 2 --maintenance`, also on c5b91e6c. Not tried on real processes.

An `apply` removes two of r4's four links. A second later r5 is drained. The plan leaves r8 and r9 under r5, though r8 has a link to r4, and they starve for 3.65 s, until another drain takes that path too.

**Cause.** The leader presumed r4 dead, since two of its links fell silent at once, though it knew that those were removed.

**Fix.** A removed link is no witness of a death.

**Test.** The one named T202 in tests/simulation/test_removals.py.
