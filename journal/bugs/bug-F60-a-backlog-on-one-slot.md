# F60: a backlog on one slot

Open. `tests/simulation/test_backlog_in_a_rescue.py` shows it.

In a rescue a sender may have one slot a frame, which is barely what the base layer needs. If it lights up late, it is sent up to 2 s of backlog, and passes that on oldest first.
It never catches up, and all behind it are starved or break again. A reboot with 81 hops starved for 4.86 s, and a cut after heavy loss for 4.5 s.

Both were seen when their cities of 900 were played in four [districts](../districts.md). They were then given two, and the two fault tests that play them pass again.
That made the air kinder, which is the tests' world, and fixed nothing in the system. Cities of over 1,000 relays do have such small districts.

*Untried:* a sender with no slots to spare should begin at the newest keyframe that it holds.
