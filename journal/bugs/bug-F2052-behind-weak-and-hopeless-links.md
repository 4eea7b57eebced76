# F2052: outages behind weak or hopeless links, and flapping behind slow backhaul (partly open)

**Found by** a tester (a model), in simulation. The four cases are in tests/simulation/cases.

| Case | Before | After | Cause |
|---|---|---|---|
| weak-links-shift | Starvation of 7.34 s | 1.14 s | A link cleared while both its ends were listeners, and the leader learnt that 5 s later. This is [F2041](bug-F2041-a-cleared-link-is-not-used.md). |
| fed-over-hopeless-link | 4.28 s | 0 | The plan fed a roof over a radio link that lost 80 to 97%, though it had backhaul that lost 20%. |
| dark-behind-weak-backhaul | Dark for 20 s | No breach | The same, by reading, with backhaul that lost 40 to 50%. |
| slow-backhaul-layers-flap | 6 unasked layer changes in a minute | No breach | Not traced. |

**Cause.** Poor backhaul is doubtful, and a doubtful link was used only where no lossy link reached a relay, however much that lost.

**Fix.** In the search for lifelines, a link that is believed to lose over 60% is a last resort (`Links._review`).

**Still open.** The last case stopped breaking the rule with no change aimed at it, and its worst access point still has 17 layer changes a minute if those near failures count. Its expected failure stays, and is not strict.

**Tests.** `test_f2052_...` in tests/simulation/test_testers_cases.py.
