# L101: seeds of the swarm that a judge had flagged

**Found by** the outside checker, in `swarm --growth`, and by `swarm --head-ends 2` on 0.3.0.

Seeds 105, 125, 134, 209 and 512 at first passed both judges. So do the first three with two head-ends, and 209 with loss. What had been flagged is not on record, so no cause is known.
Seeds 0 to 18 with two head-ends kept promise 4. That is far too few to refute 2 breaches in 300.

The same search found [W284](bug-W284-the-judges-differ-on-figures.md).

## Run again

Four of the five still pass. In seed 134 the audit found no breach, but the outside checker found no cause for a rescue.

**A wrong guess** was that the controller had called it in a heavy downpour before anybody was dark (F102). The downpour was not heavy, and relays were starving.

**Cause.** The checker was wrong. Every link lost 40% from frame 1948, and the rescue was called in frame 1995. In 2006 a new roof with clean links started, which ended the storm, and the rescue came on the air in 2009.
The checker looked for its other causes in the 3 s before a rescue, but for a storm only in its first frame.

**Fix.** It looks for a storm in the 0.25 s before, which covers a lease. That is kinder by so much.

**Tests.** `test_l101_...` in tests/simulation/test_judges_agree.py, and two cases in tests/outside/test_rescue.py, of which one shows that a storm that ended 0.3 s before is no cause.
