# F2052: outages behind weak or hopeless links, and flapping behind slow backhaul

**Found by** a tester (a model), in simulation. The four cases are in tests/simulation/cases.

| Case | Before | After | Cause |
|---|---|---|---|
| weak-links-shift | Starvation of 7.34 s | 1.14 s | A link cleared while both its ends were listeners, and the leader learnt that 5 s later. This is [F2041](bug-F2041-a-cleared-link-is-not-used.md). |
| fed-over-hopeless-link | 4.28 s | 0 | The plan fed a roof over a radio link that lost 80 to 97%, though it had backhaul that lost 20%. |
| dark-behind-weak-backhaul | Dark for 20 s | No breach | The same, by reading, with backhaul that lost 40 to 50%. |
| slow-backhaul-layers-flap | 6 unasked layer changes in a minute | No breach | Layers rose before the playout lag had grown enough for them. |

**Cause.** Poor backhaul is doubtful, and a doubtful link was used only where no lossy link reached a relay, however much that lost.

**Fix.** In the search for lifelines, a link that is believed to lose over 60% is a last resort (`Links._review`).

**The last case had stopped failing by luck.** After an unrelated change it failed again, and so did 7 of 8 new seeds.
After an outage a relay plays 0.7 s behind the encoder, and eases back to the delay by a tenth. Behind 300 ms of lossy backhaul, upper layers are whole after 1 to 1.9 s. While the lag crosses that range, they rise at a lucky keyframe and fall again.
A flickering layer already had to be timely in order to rise, but by the whole delay and at that one moment. Now it must also have kept within 0.85 of the present lag for 3 s (`Streams._timely_layers`).

| A layer must prove itself | Seeds that break the rule | Base-only share | Worst-served Mbps |
|---|---|---|---|
| Never | 8 of 9 | 0.32 | 1.75 |
| After any flicker in the last minute | 0 of 9 | 0.50 | 0.96 |
| And only once two of the minute's changes are spent | 0 of 9 | 0.48 | 0.96 |
| Only after a flicker since the last outage | 3 of 10 | 0.33 | 1.03 |
| **After any flicker, counting only the time in which the layer comes** | 0 of 10 | 0.42 | 0.93 |

**Cost.** Such a relay keeps the base layer until its lag has grown, which takes about 14 s here. That is most of what this scenario has left after its three outages, so the table overstates it for a night.

**Tests.** `test_f2052_...` in tests/simulation/test_testers_cases.py.
