# D2009: `setup` with an earlier mesh revived an `apply` that had ended

**Found by** two testers, both models, on real roofs over IP. With a moved cable the city stayed dark for good.

**Cause.** D111 was fixed in the emulator's sender of orders, which real roofs do not have. So the store kept the first mesh's alteration while the second mesh ran. The page saw no change of mesh, and left `applied.json` as it was too.

**Fix.** The leader drops an alteration of another mesh before its first plan (`rollout.set_up_anew`), under the emulator and on roofs alike. The page brings `applied.json` and every site file into line with the store, whatever they held. It does so even before a new set-up has aired anything, since that may be waiting for a gateway whose file `setup` wrote from an old copy. A page that is left over from the last set-up writes nothing.

**Not chosen.** `setup` could have marked each change of mesh in the digest, so that no earlier `apply` ever matched again. But a `setup` with the wrong file, put right at once, would then have lost a confirmed `apply`. As it is, an `apply` ends only once another mesh has had a plan.

**Cost.** None measured. A store that 0.5.0 left in this state is cleaned once this release has led with the second mesh, and not if the upgrade and the return to the first mesh come together.

**Tests.** Those named D2009 in tests/standalone/test_any_page.py.
