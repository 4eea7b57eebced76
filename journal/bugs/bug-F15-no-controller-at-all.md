# F15: without a controller majority, darkness had no bound

**Found by** the project's own documents. With every controller dead, a branch whose only feeder died stayed dark until one returned.

**Cause.** Only controllers judged who was dark, so only they could call the rescue, though it needs no store, planner or table.

**Fix.** The judging is now one class, `Watch`. Gateways report to the head-ends too, and the leader's heartbeats go there. An active head-end that has heard no leader for 0.15 s
runs the same `Watch` as a follower, and all that comes of it is an alarm. It takes in reports all the time: one that began when the controllers died would need a second more to learn who is dark.
The package `head_end` now imports `controller`, and not the other way round. At first that brought the planner with it, and half a second more to every cold start, so an import rule forbids it.

A gateway could have watched as well, but it hears only its own part of the city, and thinks in every frame on the air's critical path.

**Safety.** The exhaustive model already let the head-end hear an alarm in any frame. It now also ends every history by losing the controllers for good, and checks that alarms alone start a rescue, safely.

**Tests.** Those named F15 in tests/simulation/test_without_a_majority.py, of which the first was a strict expected failure. With real processes, all three controllers and a branch's feeder were killed together,
and the branch was lit in 1.52 s. With six of harbor-district's trunks it took 1.1 s.

**Cost.** Each report and heartbeat crosses one more cable to each head-end. In simulated lantern-bay on a loaded machine, taking them in cost the head-end 18 ms of CPU a second.
In the 2 s after 20 trunk relays and all controllers died, watching cost it 310 ms a second. A rescue that is called with no majority lasts until there is one, so the city is then on the base layer where before a part of it was dark.

## What is left with no majority

| Case | Why it must wait |
|---|---|
| The frame is too crowded for the rescue to reach a relay | That takes a new plan, and no plan may run that a majority has not committed. |
| The only head-end restarts, and a gateway has restarted too or is away | It cannot tell the newest commit from an older one that a minority shows it, and to stamp an older one would break promise 2. [A standby](../../docs/redundancy.md#two-head-ends) remembers. |

For the second, take two histories in which the gateway restarts with the head-end, and only controller 2 is left, holding epoch 5. In one, the other two had committed and run epoch 7 while it was cut off.
The head-end, the gateway and controller 2 see the same in both, so whatever they stamp in one they stamp in the other, where 5 and 6 have been overtaken. Epoch 7 may never have been committed.
That case is an expected failure beside the other tests.

## If every gateway has stayed up

Stamps reach the air only through gateways. So a lone head-end that has had no commit for 0.5 s asks them all for their newest stamp, and stamps that epoch's rescue as a `Stopgap`.
It needs no controller. The first proven commit goes on from the stopgap's stamp.

- A gateway that has answered takes no older feed, since a dead predecessor's may still be on the line.
- **A first design was unsafe**, and was dropped on paper: to take a surviving controller's commit of the vouched epoch. The predecessor may have settled on a later epoch that no gateway took,
  so that later commits forget the older lease. The stopgap uses only the installation's lease, which every commit allows for.

**Tests.** tests/messages/test_fallback_rescue_model.py tries every history of 5 frames (once of 6) and 1,500 random ones of 25, and catches six planted bugs. `test_f15_the_only_head_end_restarts_with_no_majority` was a strict expected failure.

**Cost.** Two new messages, 5 bytes in each feed, and a field in each commit. The city has only the base layer until a majority returns.
The audit and the outside checker no longer excuse this wait (W63).

## Behind a slow line

An independent tester, a model, put the head-end 0.15 s away, and the stopgap lit nobody in 14 s. The installation's lease does not allow for a line's lag, so the stamps arrived expired.

The stopgap now has the commit's lease for a rescue, which does. That alone is the unsafe first design above. So a lone head-end now calls an epoch settled, which is what lets commits forget older leases,
only once a gateway has reported running it. From then on that gateway vouches for nothing older. A gateway also keeps the lease of the newest epoch that it took, not of its last feed. The field in each commit is gone.

**Tests.** Two named F15 in tests/head_end/test_slow_lines.py failed without the fix. The model's random walks did not find the unsafe history when the new rule was taken out, so it is spelt out beside them, and breaks promise 2 without the rule.
The tester's script gave 14 s of 14 dark before, and 2.4 s after.

**Cost.** A commit made within a few frames of an epoch's start keeps the older, longer lease as its longest. A line that becomes slow only after the majority is lost needs a new commit, and stays dark.

**A lead that did not show.** A lone head-end that restarted while it could not hear its gateway's machine was said to be dark for 12 s. No connection can be made across such a cut, so its cable is broken for as long as that lasts.
On real processes, after cuts of 1, 4 and 7 s, video was back within 0.9 s of the mend. An earlier run of the same script passed its deadline of 100 s on a busy machine, and its output was not kept.

## Limits

The two cases under "What is left with no majority" are now limits in the README. Their tests check that the city waits and then goes on by itself, and a lone head-end names the gateways that cannot vouch.

## Two head-ends that both restart

They had no stopgap, since one seemed to need the arbiters' approval, and a way to be inherited. It needs neither if nobody can inherit anything. A head-end inherits only if its own arbiter remembers.
So while both head-ends' arbiters grant the frame with no legacy, every later tenure begins as a lone head-end's restart does, until a proven commit brings the first legacy. That is the case that the stopgap's model has.
The other's grant also shows that it is not active, whatever gateways have been added. Both now call an epoch settled only once a gateway runs it, as a lone one does.

**A first version** went dark if head-end 0 restarted again. It stood for ever against an active one that had no legacy to outrank it with, and so withheld its grant. It now stands by.

**What is left.** If one restarts and the other stays away, it waits, and names the controllers that it does not hear. The other may only be paused, and would go on with the epoch that it remembers. Promise 4 allows that wait. It is not shown to be necessary.

**Tests.** `test_f15_both_head_ends_restart_with_no_majority` was a strict expected failure. Two more follow it. The second fails if a head-end's own forgetting is taken to be enough. No model has both tenures and vouchers.
