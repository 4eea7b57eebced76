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

## Twenty real runs, with one breach

These are ten each of 9cae71a7 and d39891fe, which have the same protocol, on such an EPYC. Nineteen kept every promise, with no starvation over 1.91 s.

**One broke promise 4, by a starvation of 3.66 s.** Its host was busy: the cores waited for 105 s in all, and the factor was 0.93. The machine was lent, so only `benchmarks.starved`'s digest of the record is left. In frames from the starvation's start at 4,494:

| | |
|---|---|
| Who | r640, 37 hops deep, and 179 others for half as long |
| Faults | A pause at 67 |
| Epochs, committed and aired | 10 and 44, 87 and 136, 103 and 142, 130 and 162, 174 and 220, 223 and 281, and a rescue that aired at 306 |
| Near the gateway | Senders of one slot that lose up to 18% sent a third to all of their base packets from frame 50 to 150, fell 74 behind, and had caught up by 200 |
| At the far end | Senders sent nothing from 150 to 250 |

The fall of 33 and 74 packets is nearly the same all along the path, so it began at or above its top, before the pause. That may be the busy host. The pause then began a second spell before an unbroken second had come. It is not traced further.

**The rate may have fallen.** The 18 runs with a factor of 0.98 average 2.72 Mbps, from 2.48 to 2.92, with a standard deviation of 0.13. The six such runs of 44872c2e above average 2.83, and the five of 22255dbe 2.81. They were not taken in turn. The fixes of F2052, F64 and F2055 came between, and each can cost rate.
