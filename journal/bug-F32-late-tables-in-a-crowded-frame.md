# F32: relays lag an epoch 5 s after a disaster in a crowded frame (open)

**Found by** the project's own disasters: `--radios`, `loss` 8101009, on commit 034bc85.

**How it showed.** A river city of 900 relays has 60 slots, and a base layer of two. Every link loses 30% for 1.4 s, and 113 links are cut. Five seconds later
the audit holds the mesh to have settled, and finds relays that still send epochs 21 and 23 while 25 runs. That breaks promise 1's switch in one frame. The first breaches that it lists are all of this kind.

**Cause, as far as it was traced.** The rescue ends 3.6 s after the last fault, and four more epochs follow, 0.2 to 0.3 s apart. The relay that was watched held table 17
while 19 to 25 were stamped, and heard no new stamp for 0.5 s. That fits senders on its path that lack their rows, and so are silent but for their turns. They were not watched.

**Whether a fix caused it** is not known. The same seed is clean on 47137e2, before [the fuller rescue plan](bug-F8-deep-and-crowded-cities.md) and [F31](bug-F31-facts-multiply.md).
It still failed when this was written. Neither fix touches tables or stamps, but both change the whole course of the run, and the fuller plan leaves less room for reports. [An earlier build](rescue.md) had a breach of the same kind.

**Not tried.** No fix was. A repair that strands nobody could wait until the last table has crossed the city.

**Test.** The expected failure `test_relays_switch_together_once_a_crowded_city_has_settled` in tests/simulation/test_known_breaches.py.
