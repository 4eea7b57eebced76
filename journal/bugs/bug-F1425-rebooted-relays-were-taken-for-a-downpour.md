# F1425: rebooted relays were taken for a downpour

**Found by** `test_many_relays_that_only_reboot_need_none`, which called the rescue after a change to the planner that had nothing to do with it.

**Cause.** Silent links count as a downpour's worst, unless they are at a relay that is presumed dead. A rebooted relay's own word ends that presumption, and can come before its neighbours say that its links are back.
Eight such relays spoke within a few frames, and their 27 links passed for a downpour.

**Fix.** A presumed death explains a relay's silent links for 0.4 s longer, which is the time that such news takes.

**Test.** That one.
