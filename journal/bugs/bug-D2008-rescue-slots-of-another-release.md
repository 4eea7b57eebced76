# D2008: a store of 0.4.0 with an added roof gave rescue plans that collide

**Found by** a tester, a model, on real processes: 852 collisions, and the added roof dark for 7.2 s.

**Cause.** An added roof's rescue slots are fitted among the founders', and stored. The founders' depend on `spares_masts`, which only a folder kept, and `run` has no folder, so it always took the newer slots. Ordinary plans were checked by the planner's `vet`, but the rescue was put together from both parts and never checked.

**Fix.**

- Every installation checks its rescue plan: no two interfering relays share a slot, and no revision moves a founder's slots. One that fails has no rescue, so its commits name none, and the log says how to get one back.
- `run` reads the newest commit from the controllers' files before it installs its relays, and takes the slots among which the stored roofs fit. `setup` does the same from `applied.json`, when it cannot keep the folder's own.

The store needed no new field, since each commit's `site_fingerprint` already names its installation. A field would also have been wrong where it matters most: 0.5.0 committed the old rows under the new fingerprint. So the fit decides, and the fingerprint only breaks a tie.

**Not built.** Fitting the stored roofs afresh would change revisions that records and real roofs already hold.

**Cost.** A store to which both 0.4.0 and 0.5.0 added roofs may fit neither set of slots. It then runs with no rescue, and without collisions, until it is set up from `/mesh`. The same goes for an old store under a new folder.

**Tests.** Those named D2008 in tests/released/test_rescue_slots.py, on the store that 0.4.0 wrote.
