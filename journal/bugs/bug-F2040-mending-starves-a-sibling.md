# F2040: mending a hopeless neighbour starved one that lost nothing

**Found by** a tester (a model), on real processes with five relays and no fault. A viewer behind a loss-free link was frozen for 70% of the show.

**Cause.** A sender ranks base packets by age, whether they are new or repairs. At 90% loss a repair takes ten sends, so a sender with few slots spent them all on one child, and new video left too late.
A listener on a hopeless link already asked for idle slots only, but a relay with slots always asked at full rank. A listener at 30 to 69% loss did the same harm.

**Fix.** Any relay that loses over 30% from its feeder on the air asks for the base layer as `STRAINED`. The sender ranks those repairs after all other base video, new or mended, and before upper layers. No message has changed, and a sender of 0.5.0 reads the request as before.

**Not chosen.** Idle slots only, for a sender too: a trunk with 15 slots can carry the base layer through a fade of 80% until the repair comes, and would no longer. A bound on how long new video waits, for every child: a row of senders with one slot would then never make good a short cut.

**Cost.** Where a sender has too few slots for a link of over 30% loss, that child now gets no pictures, where it got a few late ones. Children behind bad links are not ranked among themselves, so a hopeless one can still take a weak one's repairs.

**Test.** `test_f2040_...` in tests/simulation/test_hopeless_links.py.

**On new seeds.** `compare --nights rough --relays 80 --seconds 25 --method search --seeds 12 --first-seed 77001` set the whole build against 0.5.0, and all runs kept every promise. The worst-served rate changed by -0.08 ± 0.09 Mbps from 5.55, and the base-only share by +0.02 ± 0.03 points from 0.34%. No run had a rescue.
