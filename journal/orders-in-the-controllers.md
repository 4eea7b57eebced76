# Orders belong to the controllers

**Problem.** Orders were made inside the fault injector, which judged them by the emulator's truth. So none worked on real roofs, and two wrong answers had one cause:
an order was confirmed by the graph, and not by a plan that serves everybody (W890) or by video that arrives (W1000). An `apply` that had been taken could only wait (W724, W780).

## A request is a compare-and-swap

A request holds all that is to stand, and names the serial that it follows. The leader answers with a receipt in the next commit, even to refuse.

| Option | Verdict |
|---|---|
| Requests that hold only the change, with a list of those done | A drain that waits in one controller's memory could be stored after a later sender's undrain. It also writes twice how an `apply` treats guarantees. Not built. |
| A refusal as a message on the line | Another controller holds the same request, and may grant it when it leads. Not built. |
| **Whole sets, and receipts in the store** | Kept. Claims, and serials that left room for each desk, are gone. A joining conductor sends an empty request. |

A receipt costs an epoch that changes no row. The controllers' keepers still hold a copy of the *stored* orders, since a test loses the store and the head-end together.

## The emulator asks first

The record dates every promise from the order, and a scenario may name a new roof in the next line. So the world must show an order at once, and cannot simply follow the store.
An order that may be refused for its plan is therefore first sent as a dry run, and goes on record only with its verdict. On roofs it is one request.

## Proof, and taking back

`controller/rollout.py` has the states. A file that both adds and removes is always bridged. The old rule bridged only if the graph relied on the new, which misses a mast that replaces a mast.

A new cable is proven by 0.3 s of the whole stream with no queue, or 1 s of fewer layers. Why the sender must confirm is in [W780's file](bugs/bug-W780-an-apply-that-the-trouble-overtakes.md).

In 80 swarm runs with growth or maintenance, 9 of 437 applies were taken back. Those that were traced each met a failure within their 3 s.

## What went wrong on the way

- The confirmation counted as an order that waits, so it ended a rescue that a storm still held (swarm seed 134). It is now committed beneath such a rescue, and waits while the city is relit.
- With every gateway dead, a bridge was never aired, and so never proven (T822). The leader gives up old paths that no gateway has aired once it has heard none for a second.
- A dead gateway was owed video by the proof, so its cable could not be moved.
- Taking an `apply` back trusted the earlier mesh, though that might still have been in its own proof.
- The audit guessed which roofs a stored mesh had brought in, and a bridge matches no applied file. The record now says.

## Not done

`apply` on real roofs, which needs site files. The ledger still carries what a deputy's keepers should run, though `machines/wanted.py` now decides that for the conductor, the deputies and the simulator alike.
`World` still holds the orders that it shows, and `model/intent.py` converts. A `notice` would be one more field of `StandingOrders` and of its `intent`.
