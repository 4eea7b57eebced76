# Judging the rescue from outside

The record does not say why a rescue was called, and the checker may not ask the controller. It knows a rescue only as a running
plan in which nobody sends a second layer, so any other way of taking the whole city's layers is held to the same rules.

| Rule | Choice | Why |
|---|---|---|
| "Several failures" | Two or more relays or links changed in the last 3 s | Counting what is still down would let one old failure excuse a rescue for every later one. |
| "20 relays dark or unheard" | Dark, unreachable, or below a break in the tree that was running | Reports are not in the record. A relay that a standby keeps lit may still be unheard. |
| "Nobody depends on them" | None of the failed relays was a sender, and the plan still feeds everyone | 20 dead listeners are 20 dark relays, and no cause. |
| The end | 2 s after the last fault or darkness, and never over 12 s after the fault | 2 s from the fault alone would end a rescue that is still lighting a deep city. The figure `base_only_after_a_fault_s` gives that stricter time. |

## Three trials that 0.2.0 left undiagnosed

| Seed | Seen | Cause |
|---|---|---|
| 2030006 | A leaf was dark for 3.29 s | It heard enough to decode every picture. But a dark relay with more than four holes gave them all up, the keyframe's first packet among them, and at 20% loss over 15 hops there are always more. |
| 1459280 | Viewers got 503 after a mass restart | The front port refused until the relay's process had attached. With 120 relays the last refusal came after 0.92 s, and the checker allows 1 s. |
| 2459280 | Pictures lost at a change of ladder | The checker was wrong. A signal killed a trunk relay and its keeper restarted it within one frame, so it never showed as down. It came back in three real runs of three, and never in the simulator, which sends no signals. |

The first guess for the third was the ladder itself, since three simulated cities broke the same clause. Those were a different fault,
of the product's.

## What only real processes showed

Two of nine trials of 300 relays were dark for 4.2 s after everything rebooted, at a factor of 0.99. The simulator never showed it,
and nor did 85 reboots on a loaded machine with a fast disk. The guesses of a port taken by a viewer and of an admission that times
out were both without evidence. Capping the disk at 300 operations a second gave 3.5 to 4.3 s in five reboots of five, against 0.6 s
uncapped: five members found the store anew on one disk, and the head-end waits for them.

The checker also blamed viewers for lacking a layer that their relay claimed. Under heavy loss a picture is handed over nearly 1 s late,
and the relay dates the break from then. The checker looked 1 s past the encoder, and now looks 1.2 s, as it does for the relay itself.
