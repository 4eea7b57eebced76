# T1461: a leader that was a little behind fell silent

**Found by** runs of metropolis-4k on real links, in which the lead changed hands up to nine times in 33 s for no fault. It is the part of F1023 that had not been traced.

**Cause.** The state machine's thread caught up by leaving out every tick that was six frames old. While it stayed that far behind it took no tick at all, once for 3.8 s, and so made no heartbeat.
A new leader was always so far behind, so one takeover led to the next. Also, a swap that a long step had held up counted as overdue from before the step.
With those mended, the leader's whole process still stood for up to 0.3 s on a full machine, against its followers' patience of 0.15 s.

**Fix.** The thread takes at least one tick in nine. A swap's time counts from when the store was given it. Followers bear one more missed heartbeat for each 600 relays past the first. [The journal](../where-the-time-went-in-0.5.0.md) has the figures.

**Tests.** tests/controller/test_step_thread.py keeps a thread 20 frames behind, and tests/controller/test_leadership_faults.py holds a swap up.

**Cost.** At 4,000 relays a dead leader is replaced 0.15 s later. Below 1,200 nothing changes.
