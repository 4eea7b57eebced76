# Y6: two patterns of failure broke the 3 s (one is fixed, and one has no cure)

**Repeated takeovers are fixed** in format 2: [the standby goes on with the stream](../going-on-with-the-stream.md). The tests are those named Y6 in tests/head_end/test_copies.py and tests/simulation, of which seven were expected failures.

**The survivor's wait is open.** The contract excuses it while a gateway is away. It does not once a gateway and the other head-end have restarted, though they then remember nothing, so the survivor knows no more than before.
Seed 31061 of the swarm shows that, for 5 s, and is a strict expected failure in tests/simulation/test_known_breaches.py. A lone head-end waits in the same case, and is excused.
Seeds 53008 and 53016, with loss, maintenance, growth and notices, have the same events and last 5.0 and 4.2 s, as they did before the fix. They were not traced further.

What follows was written before the fix.

**Found by** the simulator's swarm, in the first build of 0.3.0.

**Cause.** With a gateway, one head-end and most controllers lost together, the survivor cannot rule out a newer epoch. And if each head-end is lost within 0.13 s of taking over, neither makes a picture.

**Fix.** None. [Surviving takeovers](../surviving-takeovers.md) shows two histories that the survivor cannot tell apart, in one of which going on breaks promise 2. The argument was read again, and holds.

**What it says.** The survivor names whom it does not hear (`head_end/wait_watch.py`). In the second pattern nobody waits: the page lists each loss.

**Test.** Those with this id in tests/head_end/test_necessary_waits.py.

**Tried or weighed.** A gateway's keeper could remember the epoch across a restart of the process. That does nothing for a machine that reboots or stays dead, which are the cases that matter, so it was not built.

**Cost.** The outage lasts until the majority returns.

## With a playout delay

The new rule on starvation widens the second pattern. Nine takeovers, one every 0.45 s, leave viewers no outage over 0.44 s, but no unbroken second of pictures for 4 s. A takeover waits out a term of 0.3 s, which is longer than a stream may pause. An expected failure in tests/simulation/test_standby.py holds it.

**Some wait is necessary.** A standby hears the same from an active head-end that is lost as from one that is cut off only from it, and may still be starting epochs. So it must wait until that one's grants have lapsed, or promise 2 could break.
That does not prove that the starvation is necessary, and the contract does not allow it.

**A failed attempt.** The shortest term that claims allow, 0.18 s, left a starvation of 3.93 s. With a loss every 0.95 s it was 7.9 s, against 8.03. With one every 1.65 s it is 0.56 s as it stands.
A tenure numbers its pictures afresh, so every unplanned takeover is a break, however quick. A cure would have the standby hold each picture before it goes on record, and was not built.

**With the contract's two exceptions** in the audit, nine losses starve viewers for 3.12 s if one comes every 0.45 s, for 5.63 s at 0.65 s, and for 8.03 s at 0.95 s. No outage is over 0.84 s. The manual no longer calls this a limit.

## Six runs of the swarm, traced

In each, the record's own pictures have a break at every takeover, and no run of a second between the breaks. So the mesh has no part in it. [F1170](bug-F1170-starvation-with-two-head-ends.md) and F1171 are the same.
The last four are all that broke a promise among 101 new runs with two head-ends, from seed 7400 with up to 20 relays.

| Seed | The active head-end is | Takeovers | Longest run of pictures between them, s | Starvation, s |
|---|---|---|---|---|
| 111 (15 relays) | Isolated for 0.27 to 0.50 s | 4 | 0.73 | 3.09 |
| 404 (40, lossy) | Paused for 0.44 to 0.69 s | 4 | 0.70 | 3.27 |
| 7423 | Paused for 0.2 to 0.5 s | 5 | 0.86 | 3.52 |
| 7467 | Paused for 0.1 to 0.5 s | 5 | 0.57 | 4.13 |
| 7482 | Paused for 0.4 to 0.7 s | 6 | 0.76 | 5.74 |
| 7500 | Isolated for 0.1 to 0.6 s | 5 | 0.98 | 5.38 |

**Why no shorter term cures it.** Pictures are unbroken if their numbers follow and they leave the encoder at most 0.3 s apart. In these runs the last picture left up to 0.24 s before its head-end was paused,
and the standby's encoder needs 0.1 s. So even a term of nothing would leave some breaks. An isolated head-end also puts 0.2 s of pictures on record that never reach a gateway, and nobody else has them.

**What would.** The standby would have to encode all the time, hold each of the other's base pictures before it goes on record, and fill the gap from its own, with a keyframe just where the other stopped.
Those pictures would have been made outside its tenure, which changes what keeps two head-ends from both being heard. It was not built. So this is a bound of the design, and not of physics.

**Weighed.** A longer term after a recent takeover would let short isolations pass, as they do for a lone head-end. It does nothing for pauses, and isolations of that longer length would break the promise in the same way.

`test_y6_two_...` in tests/simulation/test_known_breaches.py holds all six.
