# T402: behind a weak trunk, a rescue never ends

**Found by** a tester, a model, on real processes. The mesh file had 12% on the gateway's link and 25% on the next. After one restart of the head-end everybody stayed on the base layer, and no order was stored.

**Cause.** A rescue was held for as long as only unusable links reached most of the city. That is meant for a storm, but was always true of this mesh.

**Fix.** Only loss that is new holds a rescue (`Reach.is_stormbound`). An unusable link is *borne* if the mesh file has it so, or if it has been believed so through 3 s of an ordinary plan with no call for the rescue.
A time limit was not used, since a city that a storm has darkened is to stay in the rescue, and tests/controller/test_rescue.py says so.

**What is left.** What is borne is each leader's own knowledge. One that takes over in a rescue goes by the mesh file, and so takes unsurveyed loss for a storm.

**Test.** `test_t402_*` in tests/simulation/test_after_weather.py, with the loss surveyed and not.
