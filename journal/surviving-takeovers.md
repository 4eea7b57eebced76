# Surviving takeovers

## The problem

With two head-ends the swarm broke promise 4 in 3 of 400 runs and in 1 of 100 lossy ones, and the independent checker found a freeze of 2.04 s at
65 hops. I had put these down to three causes, from the scenarios alone. Traces showed seven, and two of my three were wrong.

| Run | What I had written | What the trace showed |
|---|---|---|
| 65 hops | Senders come back hop by hop | Right. |
| 75 hops, 5.5 s | Two takeovers add up | No takeover was needed. The far end lost its [clock](clock.md) soon after launch. |
| 7031 | Tenures too short for a keyframe | Partly. Cuts too short for a takeover left holes that every relay waited 0.75 s to have repaired. |
| 7054 | The same | No. A head-end that had just restarted became active and waited for controllers, while the standby knew all that was needed. |
| 8018, lossy | Loss | The leader ended a rescue during the takeover, because nothing new was being reported. With that cured, the takeover still began anew the 1 s wait of a relay that had been dark before it. |

## Coming back after a lapse

A takeover takes 0.3 s, and a lease leaves the last sender 0.17 s. Each sender then had to think before it spoke again.

| Option | Verdict |
|---|---|
| A lease 0.2 s longer | It delays every repair by as much, to save a rare event. Not built. |
| A shorter term | Every short stall of a busy machine would become a takeover. Not built. |
| **The radio keeps the slots, and uses them when a stamp of the same epoch covers the frame** | On a line of 65 hops the freeze fell from 1.1 to 0.6 s (2b115b8). It helps a lone head-end's pause too. |

The radio concludes only what `Leases` would from the same stamp. My first rule compared just the horizon. But a restarted head-end's first stamp is empty,
with a horizon further ahead than its successor need wait, so the radio must also see that the stamp covers some frame.

## Losing the active one again and again

Whichever head-end is active is isolated, or paused, for 6 s of cycles. The table has the longest outage in seconds, on two roofs and on a town of 13.
Each column adds one change. The second and third already had a resend, with a bug that skipped most cuts.

| Lost, then back for | Before | The radio resumes, and video is unpaced for a term | A starving relay does not wait | Missed packets are resent | Unpaced after a pause too |
|---|---|---|---|---|---|
| 0.35 s, 0.2 s | 1.6, 3.3 | 1.1, 2.7 | 1.0, 1.1 | 1.0, 1.1 | 1.0, 1.1 |
| 0.35 s, 0.1 s | 6.0, 6.1 | 5.9, 6.0 | 0.9, 1.4 | 0.9, 1.4 | 0.9, 1.4 |
| 0.2 s, 0.2 s | 3.6, 2.4 | 3.6, 2.4 | 3.6, 2.4 | 0, 0 | 0, 0 |
| Paused 0.2 s, 0.05 s | 1.6, 4.6 | 1.6, 4.6 | 1.6, 3.8 | 1.6, 3.8 | 0, 0 |
| 0.35 s, 0.05 s | 6.1, 6.1 | 6.1, 6.1 | 6.1, 6.1 | 6.1, 6.1 | 6.1, 6.1 |

Unpaced video alone did get a keyframe to every relay in each tenure. But the relay then waited 0.12 s for its upper layers, by when the next picture was overdue,
so it counted for nothing. I first blamed listeners' naps, and shortening those changed no figure. Now a relay whose last rise came too late hands the next one
over at once.

Starting the standby's encoder at half a term would save 0.1 s more in the simulator, which charges only for an encoder's first picture. On a real machine that time
is mostly the keyframe's own, and a picture made before the tenure cannot go on record. So the gain would have been false, and I did not build it.

## What has no cure

**A fault that follows the active head-end.** Only the active one sends video. If each is cut off before it has made a picture, none is sent, while the other
keeps every access point reachable. A quicker takeover only makes the pattern quicker. A tenure now needs about 0.13 s, where it needed 0.3 s.
Cutting off one and the same machine, in any rhythm, is harmless.

**A gateway reboots while the other head-end and most controllers are lost.** Take two histories, with one gateway, and a survivor S that last knew epoch *e*.

1. The other head-end, the controllers and all relays die. The relays start again.
2. S is cut off. The other takes over, as it must. A relay fails, and a newer epoch runs, as it must. Then all happens as in 1, and the cut ends.

S hears the same in both: silence, and then a gateway that remembers nothing. Promise 4 wants it to stamp in 1. But it knows of no committed epoch beyond *e* and
its rescue, and in 2 either takes the relays backward, against promise 2. So no protocol keeps both, and this one keeps promise 2. A lone head-end has no history 2.
`tests/simulation/test_standby.py` plays history 2, and shows the breach when S trusts its own memory.
One dead gateway of several is the same case, since the others may have gone on with just that one (swarm 13248).

| Way out | Why it is none |
|---|---|
| The arbiters write down that S runs alone | The other must still take over if S is lost, so history 2 remains. |
| The gateway keeps the epoch on a disk | The disk may come back old. |
| The gateway asks its neighbours | They may have rebooted, or lost every packet of the newer epoch. |
| Without S, the other runs only the rescue | Losing one head-end would cost all but the base layer. |

The contract excuses only "an outage that needs a new plan, or a restarted head-end". This outage does need a new commit, but the audit asks whether the running
plan could reach the relay, and I left it so. Both cases are strict xfails. The outage ends when the majority returns, or a head-end that has kept its memory.
The second did not work at first: S was active and never asked again. An active head-end that knows no epoch now gives way to one that remembers, which also cured 7054.
