# D4: a relay that was paused for minutes invented a lease

**Found by** an independent tester, a model, on real processes (`air/long-pause-collides.py`).

**How it showed.** Leaves were paused for 335 s just after a reconnection. When their branch was later cut off, it kept its stream slots for 10 s and collided over 8,000 times.

**Cause.** A radio keeps the furthest lease that it has heard until its relay next thinks, dated by the 16 bits of frame number in the packet's header. It kept that through a pause.
The relay took the nearest frame with those bits, which after 32,768 frames lies in the future, and passed the false lease on to its neighbours. The first build of 0.3.0 still did so.

**Fix.** `start_listening` forgets the lease, as it already forgot the links' readings. Reading the bits as always in the past would not have done: a pause of just over 65,536 frames would then renew the lease.

The other narrow counters were gone through:

| Counter | Why it is safe |
|---|---|
| The frame in a link's tally, and in a reading of the time | Dropped at a resume. For a clock that has drifted, see D5. |
| The frame in a fact or a request | A radio drops notes after 1 s, and a relay that has been out of touch says its facts afresh. |
| The count of packets, 8 bits | Compared only across 64 frames. A wrap makes a link's loss seem smaller, and touches no promise of safety. |
| Seqs and the radios' addresses | See T25. |

**Test.** `test_d4_...` in tests/simulation/test_long_absences.py pauses six leaves a frame apart and skips 33,768 frames. Without the fix a relay's lease reaches 31,623 frames ahead, where 19 is the most.

The swarm and a model now have such pauses: see [long-absences.md](../long-absences.md).

**Cost.** None.
