# W45: a capped run forgot an outage, and exited 0

**Found by** an independent tester, a model, who caused an outage of 7.3 s under `--cap-mb 1` and let the run go on for 4 minutes.

**Cause.** The cap folded old rows of `served` to each relay's last, and the audit began where they ended. The conductor could not remember it instead, since without a majority only the audit can tell whether an outage is excused.

**Fix.** The fold also keeps both ends of each darkness of over 3 s, and of any that met an event of that relay, since a killed relay writes no row. The audit judges outages from launch.
Whenever an event leaves no majority, the commit before and the one after are spared, with their plans. Where an excuse would rest on a plan, a commit or a burst's losses that have gone, promise 4 is not shown.

**Tests.** tests/audit/test_forgotten.py. One draws kills, pauses and breaks, and compares the folded record's outages with the unfolded one's.

**What stays.** Those outages are the relays' own account. Other breaches in forgotten frames are known only to the run itself, as [W34](bug-W34-cap-forgets-a-standstill.md) has it, and a later `audit` says that it judged only a part.
Records that an earlier build has folded lack `keeps_outages`, and are judged as before.

**Cost.** Up to two rows for each long darkness or event of a relay, and four plans for each loss of the majority, are never cut. An outage under long bursts whose losses have gone is not shown, where it could be called broken.
