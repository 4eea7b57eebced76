# L101: seeds of the swarm that a judge had flagged

**Not reproduced. Found by** the outside checker, in `swarm --growth`, and by `swarm --head-ends 2` on 0.3.0.

Seeds 105, 125, 134, 209 and 512 now pass both judges. So do the first three with two head-ends, and 209 with loss. What had been flagged is not on record, so no cause is known.
Seeds 0 to 18 with two head-ends kept promise 4. That is far too few to refute 2 breaches in 300.

The same search found [W284](bug-W284-the-judges-differ-on-figures.md).
