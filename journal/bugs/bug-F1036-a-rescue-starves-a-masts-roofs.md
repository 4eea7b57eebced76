# F1036: a rescue starves the roofs of a mast (open)

**Found by** `lanterncast compare`, in rough night 12, on a trial build for [F1022](bug-F1022-a-listener-asks-a-feeder-that-cannot-help.md). There were 65 starvations, of up to 4.25 s.

**Trace.** A jammer spoilt one mast's links, which the controllers took for a downpour. The rescue ran from frame 3096 for over 3 s.
In it, five of the nine masts had one slot, and the others two, since 307 relays share the frame equally. The base layer takes nine tenths of one slot.
Mast r2 therefore sent in every frame and could mend almost nothing. Its roofs have one link each and lose up to 18%, and they completed no second of pictures until the rescue ended.
The ordinary plan had been serving them. The test's small city shows the same on the code from before F1021's fix.

**Two cures, neither tried.**

- `rescue_plan` could give its spare slots first to relays on which many depend alone. That moves installed relays' rescue slots, so their site files would have to be issued again.
- Links that spoil in one district need not call for a city-wide rescue. `Downpour.is_unmeasured` makes that exception only if every link is at one roof.

**Test.** `tests/simulation/test_masts_in_a_rescue.py` is expected to fail.
