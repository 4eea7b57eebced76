# L101: seeds of the swarm that a judge had flagged

**Open. Found by** the outside checker, in `swarm --growth`, and by `swarm --head-ends 2` on 0.3.0.

Seeds 105, 125, 134, 209 and 512 at first passed both judges. So do the first three with two head-ends, and 209 with loss. What had been flagged is not on record, so no cause is known.
Seeds 0 to 18 with two head-ends kept promise 4. That is far too few to refute 2 breaches in 300.

The same search found [W284](bug-W284-the-judges-differ-on-figures.md).

## Run again

Four of the five still pass. In seed 134 the audit finds no breach, but the outside checker finds no cause for a rescue. It began 0.6 s after every link turned to 40% loss, and 0.24 s after seven relays died.
The controller now calls one in a heavy downpour before anybody is dark (F102), and the checker wants darkness first. That is the likely cause; it was not confirmed, and neither was changed.

**Test.** The expected failure in tests/simulation/test_judges_agree.py.
