# F1660: a large district that returned was owed only the base layer

**Found by** tracing the rough nights with the most base-only time. In night 6015 a mast's radio recovered, and six repairs in a row left its 85 roofs with the base layer, in a frame that had room for all five.

**Cause.** A repair reads the floor from the running plan, as what nine tenths of the access points get. A district that has been out of reach is left with the base layer. If it was a tenth of the city, its return made the floor 1, so nobody was short of it.
The search found the layers at once, but no improvement is committed while a patch stands, which was for 2.4 s.

**Fix.** A relay that has only the base says nothing about the floor while layer 2 could still be thinned for it, since a plan made for it would have done that. The rule needs no memory, so it also holds for a leader that took over meanwhile.

**Test.** `test_f1660_*` in tests/planner.
