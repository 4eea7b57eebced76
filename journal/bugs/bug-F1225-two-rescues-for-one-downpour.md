# F1225: one downpour called two rescues

**Found by** the outside checker, in the swarm's seed 134 with growth, once [strain](../strain.md) had sent that run down another path.

**Cause.** Reports on links that the rescue had measured came 0.2 s after the leader had ended it. They counted as a new downpour, though nobody was dark.

**Fix.** For a second after a downpour's rescue, links that turn unusable belong to that downpour.

**Tests.** `test_f1225_*` in tests/controller/test_large_downpours.py, and L101's in tests/simulation/test_judges_agree.py, unchanged.
