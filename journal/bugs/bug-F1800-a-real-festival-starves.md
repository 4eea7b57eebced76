# F1800: a real festival on lossy links sometimes starves a relay for over 3 s (open)

At 966c9fee, one of three runs of lantern-bay's festival on real links and real processes had a starvation of 3.22 s, with an outage of 1.53 s. Its host was quiet, and its factor was 0.998. [The release's figures](../release-0.5.0.md) have every run.

It is not new: db982211 had 3.08 s in one of six such runs, and ad918de5 once had 3.19 s. No simulation of this festival by the release has shown it, so there is no test. The records were not kept, and the cause is not known.

To trace it, repeat `python -m benchmarks.festival --mesh MESH --scenario FILE --out DIR` until it exits 1, and give that record to `python -m benchmarks.starved`.

**Sudden fades do not show it in a small town.** `python -m benchmarks.fades --runs 12` fades 72 trunk links by 60 to 99%, one way or both, and half of them just after a sender's death. In towns of 100 relays the longest starvation was 1.82 s. At 47ed5d85, 36 more fades in towns of 250 (seeds 9600 to 9605) had at most 1.26 s. Larger cities were not swept.

One cause that might explain it is cured: [a dead sender went unreported for seconds](bug-F2053-beside-masts-and-in-a-ring.md) if its last packet had little lease left, which loss makes common. No record links the two.

## Ten more real runs, in turn with 0.5.0

They took turns on a virtual EPYC of 32 cores, whose host was at times busy. No record had a breach.

| | 44872c2e | 22255dbe |
|---|---|---|
| Worst-served Mbps | 2.90, 2.98, 2.76, 2.93, 2.77, 2.59, 3.02, 2.91, 2.93, 2.88 | 2.56, 2.75, 2.75, 2.87, 2.88, 2.80, 2.96, 2.65, 2.80, 2.97 |
| Factor | 1.000, 0.963, 0.997, 0.999, 0.978, 0.983, 0.966, 0.937, 0.997, 0.999 | 0.777, 0.999, 0.969, 0.846, 0.999, 0.978, 0.967, 0.999, 0.995, 0.997 |
| Longest starvation, s | 1.00 to 1.81 | 0.98 to 1.59 |
| Base-only share | 7.5% and 6.2% in two runs, else 0.01% at most | 4.7% in the slowest run, else 0.12% at most |
| Cores | 9.5 to 11.1 | 8.7 to 10.6 |

Two runs of 22255dbe were too slow to show promise 4. The rates of the runs with a factor of 0.98 average 2.83 and 2.81 Mbps.
