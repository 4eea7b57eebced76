# F102: sudden uneven loss starves reachable access points

**Found by** a tester, a model, who made links lose 2, 10, 35, 70 or 85% at once. Access points with a usable path starved for up to 6.8 s.

**Cause.** A trace of old-town set the leader's beliefs beside the truth. After 4 s it knew 21 of the 129 unusable links, and after nine repairs the tree had as many of them as at first.
Idle links take 10 s to measure, and the others had to stand for 4 s. Meanwhile relays got the base layer in fits, so they were never dark for long enough to be patched or rescued.

**Fix.** Many links that turn unusable together are a *downpour* (controller/downpour.py), and call the rescue. All relays send in it, so every link is measured in about a second.
Those measurements count at once, and the rescue lasts until they stop coming.

The first attempt waited for a relay to say that it was dark. That word comes after 1.5 s, and the lease has by then grown to 0.6 s.

| Old-town and harbor-district, simulated | Runs | Broke promise 4 | Longest starvation, s |
|---|---|---|---|
| As it was (old-town only) | 4 | 4 | 5.05 |
| The rescue, once a relay is dark | 11 | 4 | 5.05 |
| The rescue at once | 10 | 0 | 1.56 |

Loss of up to 45% still waits for a dark relay, so that a mild squall does not cost the whole city its layers. That threshold and the 3% of the links were chosen, and not tuned.

**Cost.** A heavy downpour puts the whole city in the rescue for 1 to 3 s, even if it is local or would have passed. So does a launch with many bad links that the mesh file lacks.

**Test.** tests/simulation/test_downpour.py. The disasters have a new kind, `downpour`, which draws the mix of losses too.
