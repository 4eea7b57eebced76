# F2203 and F2204: on radio interfaces, time crosses only twice the first depth

**Found by** a tester (a model), with `finds/mixed/mast-dies-and-time-runs-out.py` and `finds/mixed/applied-radio-roofs-stay-dark.py`.

A street of twelve went dark from the eighth roof, 40 s after its mast was switched off. Roofs that `apply` added beyond
six hops were never lit, and nor were the first radio roofs of a network that began over IP.

**Cause.** `setup` gave every roof one allowance of lateness, from the founding mesh's depth with nothing failed (0 if that
had no radio link). Each hop adds half of it to a clock's bound.

**Fix.** The site file's allowance is now only the largest. A sender takes less while the plan's `hops` call for it, and
says so in two bytes after the packet (`standalone/allowance.py`). A hearer adds half of the largest that this sender has
stated in the last 3 s. Release 0.5.0 ignores those bytes and allows for the site file's, so no format is needed.

At first the hearer took half of each packet's own allowance off its arrival. By reading, the fit of the oscillators'
rates would take a change of allowance for a rate, so only the clock's reading is corrected now.

Radio roofs that are added to a network with none get the allowance of a mesh that is one hop deep. `apply` refuses
radio links that `setup` would refuse, because the guard is too small for their depth.

| Option, each only reasoned about | Why it lost |
|---|---|
| A small allowance for everybody | Busy machines lose more packets in every mesh, and every site file changes at once. |
| An allowance that follows the epoch, and is not stated | A hearer and its sender may differ on the epoch. |
| One that shrinks with the sender's own bound | It needs no plan, but reaches only about 19 hops. |

**Cost.** While a plan is deep, a busy machine drops more packets as late. The allowance is never under 20 µs, so with
the trial's guard time crosses about 30 hops at most, by arithmetic. The two bytes are not under the packet's tag. Whoever
replays a packet with others can move a clock by less than holding it up would.

**Tests.** tests/standalone/test_reach_of_time.py now plays real roofs on a virtual clock, where it used to do the sum.
