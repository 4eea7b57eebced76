# W104: a site file with old access points was accepted

**Found.** An independent tester, which is a model, found it on the real programs. The new access point answered 404 while nobody was counted dark.

**Cause.** The seal covers `Mesh.fingerprint`, which leaves out access points, since under the emulator they change in a run.

**Fix.** `setup` mixes a salt from the whole mesh's digest into the seal. A released folder keeps a salt of 0 until its mesh changes, so its site files stay valid.

**Test.** The two `test_w104_` tests in `tests/standalone`.

**Cost.** Every roof needs its new file after any change of the mesh, as the manual already said.
