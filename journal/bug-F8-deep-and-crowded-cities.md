# F8 and F16: deep paths and crowded frames break the 3 s (open)

**Found by** the project's own disasters and swarm. F16 is the seeds that had left the documents with no fix shown.

| Run | Longest outage, s | Kind |
|---|---|---|
| `reboot` 1000, 20038 | 3.87, 3.46 | 81 and 63 hops |
| `--radios`: `reboot` 20074; swarm 241039 of 400 | 3.64, 3.48 | Frames of 20 ms |
| `--radios`: `reboot` 20014, 850010; `mass` 20024, 850017; swarm 240321 of 400 | 4.66, 4.82, 3.49, 3.72, 3.32 | Crowded, or deep too |
| `--radios`: `loss` 700008; swarm 232211, 34317, and 250164 of 900 | 1.5, 0.61, 0.02, 2.08 | Kept |

The swarm no longer draws frames of 40 ms, so 34317 is another run than it was. Its fault was [F7](bug-F7-long-frames.md).

**Deep paths.** A trace of 241039 shows the edge of the dark district moving at the pace at which clocks are set: each relay must measure its oscillator and think before it may send, which takes about three frames a hop.
Sending sooner would risk promise 1. No cure was tried, and none is shown to be impossible.

**Crowded frames.** Half of the relays have no rescue slot. Those whom only they reach wait for a repair, and the rescue puts that repair off.

**Tried, and not kept.** Relays that the rescue cannot reach called for none, and ended one early. That cured 850017 and 240321, and shortened 20024. But in 24 fresh crowded disasters it made two breaches of one,
since those whom the rescue was still lighting lost it.

**Tests.** The expected failures in tests/simulation/test_known_breaches.py.
