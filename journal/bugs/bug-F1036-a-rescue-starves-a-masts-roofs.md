# F1036: a rescue starves the roofs of a mast

**Found by** `lanterncast compare`, in rough night 12, on a trial build for [F1022](bug-F1022-a-listener-asks-a-feeder-that-cannot-help.md). There were 65 starvations, of up to 4.25 s.

**Trace.** A jammer spoilt one mast's links, which the controllers took for a downpour. The rescue ran from frame 3096 for over 3 s.
In it, five of the nine masts had one slot, and the others two, since 307 relays share the frame equally. The base layer takes nine tenths of one slot.
Mast r2 therefore sent in every frame and could mend almost nothing. Its roofs have one link each and lose up to 18%, and they completed no second of pictures until the rescue ended.
The ordinary plan had been serving them. The test's small city shows the same on the code from before F1021's fix.

**Fix.** It has two parts.

- Links that spoil in one district are [no downpour](../the-size-of-the-trouble.md), so a jammer calls no rescue. By itself that cured one of the test's two seeds, and no rescue that lasts for want of a majority.
- If a sender that some roof hears alone has no spare rescue slot, the plan is made again with such senders' spare slots first. In rough nights 3, 6, 12, 27 and 45, 19 of the 45 masts had one slot. Now all have two or more,
  and 7 to 18 more of about 310 other senders have one. Nine other meshes, with metro, lantern-bay and the imported NYC Mesh and Leipzig, keep their plans and fingerprints.

Site files and stored revisions rest on the installed slots. So `network.json` and the cluster file say `spares_masts`, and one that lacks it keeps the slots of 0.4.0, and the second half of this bug, until it is set up in a new folder.
Sending the spare slots in the table would have needed no such mark. But the relays that give them up may have no table, and would then collide.

**Tests.** tests/simulation/test_masts_in_a_rescue.py and tests/released/test_rescue_slots.py.
