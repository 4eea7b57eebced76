# F63: a second rescue, with nobody dark

On real processes, two controllers were killed 0.1 s after a rescue had ended. Another began 0.5 s later, though every relay had video, and it lasted until there was a majority. The test of the alerts caught it, once.

A head-end keeps watch only while it hears no leader, so it knew nothing of the rescue before. Words of darkness that controllers set aside as older than its end still counted there. It now notes each rescue, as they do.

The cause is inferred from the record's timing, since 24 simulations of the same story did not show it. Why the relays' newer words were missing is not known, and may be F61's second cause.

Test: `tests/head_end/test_lookout_after_a_rescue.py`, which withholds the newer words, and failed before.

With the fix, 38 runs of the alerts' test called no such rescue. One of them caught the surviving store member shown as out, in the one scrape that the test takes to stand for minutes.
That case now waits for such a moment to pass, for at most the alert's own 15 s, as the others do.
That member had been slow to start on the overloaded machine, which may keep it listed for longer. Twenty more runs passed.

## Still open

It came back in the next run of the whole suite, so the gap above was real, but was not the cause or not the only one.

| Frames | Head-end restarts | Rescue | Epoch 3 | Controllers 0 and 1 killed | Second rescue |
|---|---|---|---|---|---|
| Before that fix | 751 | 775 | 828 | 840 | 888 |
| With it | 753 | 777 | 830 | 838 | 891 |

Less a lease, the alarm came about 40 frames after epoch 3 began, which is `DARK_S`, and about 100 after video returned, which is `OVERDUE_S`. In both, only the gateway rose to layer 2 in epoch 3.
The gateway had rebooted 2.5 s earlier, so `_has_most_failed` is also a suspect. To see the cause, log what `needs_rescue` believes when it says yes, while all the `real_time` tests run: the test alone did not show it.
