# Y4, F5 and F9: heavy bursts on every link (open)

**Found by** the project's own sweeps. [Heavy bursts](heavy-bursts.md) has the earlier attempts.

**What the first build of 0.3.0 mended.** One leaf behind bursts of 300 ms is dark for at most 1.3 s, where it was 3.9. The lossy swarm's 720005 and 720086 keep the promises, and 720008 is dark only while a restarted head-end has no majority.
Old-town at 3% gets 5.6 Mbps with no layer change, where it got 3.3. `test_f9_...` in tests/simulation/test_steady_rates.py holds a shorter run of that kind.

**What is open.** At 20% in bursts of 100 ms, a bare row of 8 hops is dark for over 3 s in about half of all runs, and one of 20 hops for up to 11 s. Access points there see over four changes a minute.
The bursty leaf gets 1.55 Mbps. And where the base fills a bottleneck's only slots, 15% loss has no room for repairs (the lossy swarm's 5100014).

**Tried, and not kept.** A sender that has seen bursts sends each base packet again after 60, 120 and 200 ms, but only while it serves no upper layer itself, so that it needs no word from the leader and should cost no rate.

| 20% in bursts of 100 ms | Without | With |
|---|---|---|
| 8 hops for 20 s: runs with an outage of over 3 s, of 13 | 6 | 1 |
| 20 hops: longest outage of two runs, s | 10.9, 8.2 | 6.9, 5.9 |
| Old-town for 25 s: runs that break the four changes a minute, of 5 | 0 | 3 |

It cures neither row, and breaks another promise in a city, for a reason that was not traced. Resending whatever the relay serves gave 1.5 to 2.1 s in four runs at 8 hops, and 6.9 s at 20; it was not tried in a city.

In the 20-hop runs no rescue was called for up to 8 s of darkness. It would not have helped, since the row's ordinary plan has more slots than its rescue.

**Tests.** The expected failures in tests/simulation/test_known_breaches.py.
