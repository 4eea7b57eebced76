# T25: a relay's memory crept by 11 kB a minute

**Found by** the project's own measurement, over the last five of ten minutes. **No leak was found, and nothing was changed.**

In a simulation with 5% loss and a cut every 35 s, all the objects that a relay holds stayed within 0.1 MB of their first size for five minutes, with no trend, and left no cycles to collect.

On real processes, the median of 14 in a calm run grew thus:

| After, s | Heap, kB | Anonymous memory, kB | Private memory, kB |
|---|---|---|---|
| 120 | 6 | 26 | 45 |
| 240 | 6 | 30 | 54 |

The heap stands still while private memory grows ever more slowly. So the creep is probably pages that were shared at the fork being written for the first time, which has a bound. No run of hours was made to confirm that, and there is no test.
