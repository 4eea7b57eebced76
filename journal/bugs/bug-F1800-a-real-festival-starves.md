# F1800: a real festival on lossy links sometimes starves a relay for over 3 s (open)

At 966c9fee, one of three runs of lantern-bay's festival on real links and real processes had a starvation of 3.22 s, with an outage of 1.53 s. Its host was quiet, and its factor was 0.998. [The release's figures](../release-0.5.0.md) have every run.

It is not new: db982211 had 3.08 s in one of six such runs, and ad918de5 once had 3.19 s. No simulation of this festival by the release has shown it, so there is no test. The records were not kept, and the cause is not known.

To trace it, repeat `python -m benchmarks.festival --mesh MESH --scenario FILE --out DIR` until it exits 1, and give that record to `python -m benchmarks.starved`.

**Sudden fades do not show it in a small town.** `python -m benchmarks.fades --runs 12` fades 72 trunk links by 60 to 99%, one way or both, and half of them just after a sender's death. In towns of 100 relays the longest starvation was 1.82 s. Larger cities were not swept.

One cause that might explain it is cured: [a dead sender went unreported for seconds](bug-F2053-beside-masts-and-in-a-ring.md) if its last packet had little lease left, which loss makes common. No record links the two.
