# What "safe to switch off" rests on

**The problem.** "Safe" was a deduction from the mesh file and the plan. It had been patched for a frame with no room (W890), a thin cable (W1000) and a failure
after the order (W1153). Testers then found three more ways round that exist on paper only: too thin, too slow, and dead one way (W2020). Any list of such ways will be incomplete.

**The rule.** A drain or a removal is safe once those behind it have said that they get the base layer by the new path (`operator/detours.py`). It reads only
`Monitor.served_span`, which is the emulator's truth or the roofs' own accounts, so it is the same code in both places.

- *Who must speak.* The relays that could hear what was taken away. Everybody deeper was fed through one of those, and holds "safe" up only by being dark. Asking the whole
  subtree would take up to 30 s in a large city, where accounts are rare, and only the neighbours can tell that an order concerns them.
- *When.* After the delay, since until then a relay plays what the old path brought.
- *For how long.* A second, or 10 s on a way that shows strain or has starved somebody ([F2404](bugs/bug-F2404-waiting-drain-is-never-taken-back.md)).
- *Silence.* A roof that was fed through it within the last minute must come back and speak. One that has been dark for longer was not being fed, and would otherwise block every drain near it for good.

**Keeping the picture.** Proof after the fact does not keep anybody's picture, so there are two guards.

1. The leader's trial refuses an order by what is known: links that are down either way, too lossy or too thin, and ways that are slower than the delay (`controller/lateness.py`).
   In the simulator a link throttled to between 0.1 and 0.35 Mbps was first doubted after 1.8 to 4.2 s. So on real roofs, which have no deadline, an `apply` keeps its old paths
   until the new have looked sound for 10 s on end. At 0.3 Mbps the link looked sound again from 8.5 to 10.5 s after the throttle, between reading as lossy and reading as thin. A drain given then passes this guard.
2. If those behind it get no video for a third of the delay, the page takes the order back, so that the old path returns while viewers still play what they hold.
   The wait begins after the delays that the file gives for the new path, and does not count while the gateways have no video either.

**Options for the second guard.**

| Option | Why not |
|---|---|
| The leader takes the order back | A confirmed order would vanish, which the rest of this round works to end. Under the emulator the record would need a new kind of refusal. |
| The order is confirmed only after the proof | Every drain would take about 4 s of the 7 that an answer may wait, with other orders queued behind it. |
| Prove the new path while the old still runs | A relay takes each packet from whoever brings it first, so it cannot tell what the slower path would have done. |
| The command, or the page's button, undoes its own order (chosen first) | It has often gone by then: after an order that had to wait, or a removal whose proof outlasts `apply`. And it made four copies of one rule. |
| The page that stored the order undoes it, if its giver asked for that (chosen second) | It forgot the order if it stopped, and another page could call that safe meanwhile. |
| Any page undoes it, by a watch in the store (chosen) | It is an ordinary second order, and is listed. It does not help a drain by a bare `POST /actions`, which has the first guard. |

An earlier release tried taking a drain back after 3 s *instead of* a trial, and darkened those whom it then named (W890). Here it comes after the trial, and inside the delay.

**Cost.** `drain` answers after the delay and about a second, where it took 0.3 s, unless the roof sent nothing. So does an `apply` that removes anything. A way round that works, but is over a
second slower than its file says, may be taken back; `--anyway` goes through with it. In format 1 roofs give no accounts, so there the absence of a complaint must do.

## Who takes an order back

The request that stores a guarded order also stores its *watch* (`model/watches.py`). Every page follows every watch, and asks to end it, with the opposite order or without. That is a compare-and-swap on the watch, so of two pages that disagree only one is granted. A page says "safe" only once the watch has gone from the store, so nothing is taken back after anybody was told so. The one exception is [a proof that is stored late](bugs/bug-F2829-a-late-proof-ended-the-watch.md). The last four take-backs are stored too, or an `apply` that another page had undone would read as one with nothing left to prove.

- **What a page that starts cannot know** is in the watch: who was fed by whom, and who was dark already. Without the old tree it would blame a reboot on the way round, and would miss those behind a witness that has no access point.
- **The end of a watch never waits** as other orders do. A verdict of "works" that was stored a minute later could end the watch on a way round that had failed meanwhile.
- **The leader** would have needed no page to run. But it would need all of `detours.py` and the tallies under it, and in format 1 it may be of 0.5.0.
