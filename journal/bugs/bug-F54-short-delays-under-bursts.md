# F54: a short delay breaks promise 4 on links that lose heavily (open)

**Found by** a tester, which is a model, on real processes. On 12 hops that lose 20% in bursts of 100 ms, `--delay 0.5` gave an outage of 7.5 s, and `--delay 1` one of 3.2 s. The default gave none.
With frames of 50 ms, 10% single loss is enough at 0.5 s. In simulation, old-town-real's festival starves a relay for 6.7 s at 0.5 s.

**Cause.** The bursts on a path add up to more than the delay, so no repair can be in time. Nothing says so beforehand.

**Not tried.** Letting the base layer fall back to a longer lag than the run's, which the contract does not allow; and having `plan` and `run` estimate the least delay for a mesh's depth and loss.

With [probes](bug-Y4-heavy-bursts.md) and [listeners' retries](../listeners-retries.md), that festival's starvation at 0.5 s is 3.47 s.
