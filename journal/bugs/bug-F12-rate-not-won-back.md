# F12: what a failure cost was not won back

**Found by** the project's own scenarios: a thin ladder for 111 s after loss had ended.

**Cause.** Local steps got stuck far below what a search finds. The thin ladder's own cause in 0.2.0 was not traced.

**Fix.** The first build of 0.3.0 mended it, with [a search that runs all the time](../searching-all-night.md) and beliefs that drop bursts once they are over. In lantern-bay's far corner the first ladder is now back within 6 s of the end of the loss.
The case of a city with sparse demand was not run again.

**Test.** `test_f12_...` in tests/simulation/test_steady_rates.py. On 0.2.0 it has 4.0 Mbps of 5.6, 8 s after the bursts.

**Cost.** A core for the search, while the lowest rate is below the top.
