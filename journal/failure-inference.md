# Inferring failures from neighbours' reports

**Problem.** Nobody reports their own death. The controller gets alerts about single links, by paths of different lengths: about
6 frames after a sender falls silent, and four control turns after any other relay does. A repair made on the first alert often
leans on the dead relay through one of its other links, and costs a second epoch.

## Presuming a death, and gathering alerts

`benchmarks/single_failures.py benchmarks/cities/harbor-district.json --no-reserve --failures 60`, with the constants changed by
hand. There are no standbys, so every wasted frame shows. The same 30 kills and 30 cuts each time:

| Rule | Outage after a kill, mean and worst | After a cut, mean | Rows changed for a kill | Median bystanders |
|---|---|---|---|---|
| Links only, gather 3 frames | 1.11 s, 1.58 s | 0.97 s | 14.7 | 5 |
| Two witnesses mean dead, no gathering | 1.03 s, 1.49 s | 0.92 s | 12.9 | 0 |
| **Two witnesses, gather 3 frames** | 1.00 s, 1.22 s | 0.97 s | 12.0 | 0 |
| Two witnesses, gather 10 frames | 1.04 s, 1.22 s | 1.05 s | 12.0 | 0 |

Three frames cost a cut 0.05 s and take 0.27 s off the worst kill. Ten buy nothing more.

## The presumption must expire

The first design kept a relay dead until a newer sign of life. But when two links of a live relay are cut, its own alerts are
*older* than its neighbours', since they stream and it does not. Its next sign of life is a roster, up to 10 s away.

| Two of a relay's three links cut, at six moments | Its outage, s |
|---|---|
| Dead until a sign of life | 0.94, 3.65, 0.91, 2.51, 0.97, 7.67 |
| **Dead for 1 s, then its unreported links are doubtful** | 0.94, 1.73, 0.91, 1.70, 0.97, 1.73 |

Simply forgetting the presumption would fail the other way: one lost alert, and repairs route through a corpse. A doubtful link
is used only where nothing else reaches a relay, and then as few as possible. The same tier holds what a new leader inherits from
the last commit, which may itself have been a guess. Rosters repeat old cuts with new dates, so only a *change* counts as a witness.

## Good news can wait

Repairs first ran at once on any change. When the storm's 45 dead relays reboot, the first link heard makes the whole district
reachable, and the planner squeezed it through that link. One run of each on lantern-bay:

| Links that only come back | Rows changed | Access points planned below the floor | All served again after |
|---|---|---|---|
| Repair after 3 frames | 122 | 12 | 1.5 s |
| **Repair after 0.15 s of stillness, 0.4 s at most** | 40 | 0 | 1.5 s |

## Left alone

Under heavy loss everywhere, links turn poor one by one, and each turn is a repair: 13 epochs in 2 s on 20 relays at 10% loss.
They break no promise, and stop once every link is poor. Damping them would also delay the case that matters, one bad link.

## Deaths just after heavy loss

In a long, narrow city of 900, 3 s of 45% loss was followed 1.25 s later by 37 trunk deaths. Real processes were dark for 6.9 s. In
the simulator the loss alone gives 2.90 s and the deaths alone 1.96 s.

The first guess was the uplink, and about 3,000 alerts do queue there, so news of a death arrives up to 2.5 s old. But curing that was not enough:

| Longest outage, s | Short replay | Another seed | Whole replay |
|---|---|---|---|
| As it is | 4.52 | 4.80 | 4.26 |
| Deaths first, and no repeats of superseded alerts | 3.71 | 3.76 | 4.96 |
| The same, ignoring poor links when they are everywhere | 4.04 | 3.78 | 4.94 |
| No planning until the deaths (to diagnose only) | 3.08 | | |

The larger cause is the 20 or so repairs committed during the loss. Their tables are still queued when it ends, the running epoch is
about 8 behind, and the two outages merge. None of these was committed. I meant to try pacing the repairs next. What worked was
to stop repairing altogether (lifeboat.md).

## The rules in 0.5.0

A follower takes the lead when it has heard no heartbeat for 0.15 s, or for longer in a large city: 0.3 s at 4,000 relays. That is itself a write to the store, after which the old leader can commit nothing.
A wrong suspicion therefore costs only time, and a leader that is only busy goes on sending heartbeats for up to 1 s. If the planner fails or hangs, the leader logs that and keeps the running plan.
A planner process that stands still for half a second is replaced, and the next takes over its job. One that spins is given 60 s.

| Evidence | Belief |
|---|---|
| None | A link is up, with the loss that the mesh file gives. |
| Either end has lost a link | It is down. |
| Two neighbours have lost a relay | It is presumed dead, and its other links are *doubtful*. |
| A link keeps losing well over 20% | It is *unusable*. |
| A gateway is silent on its cable, but heard on the air | It must be fed by radio, like any relay. |
