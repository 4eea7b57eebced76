# F5: heavy loss in a crowded frame (open)

**Found by** the project's lossy swarm, seed 5100014: a reboot under 15% loss. [Y4](bug-Y4-heavy-bursts.md) has the rest of F5.

**Cause.** The base layer fills a bottleneck's only slots, so there is no room for repairs.

**Test.** The expected failure in tests/simulation/test_heavy_loss.py.
