# D3: fewer controllers rolled the epoch back

**Found by** an independent tester, a model. After a run in which controller 0 had died, `--controllers 1` went on from its stale folder, and the next
run with three erased the newer commits.

**Cause.** No disk said how many seats its cluster had, so one disk of three counted as "every controller".

**Fix.** The contents and the mark record the number; in an older folder it is read from the names of etcd's members. When it differs, a founding needs
every controller. Controller 0 also reads the folders beside its own of those left out, so `run` simply goes on. If they are not there, the store stops and
names them. Refusing every change would have been simpler, but the documents allow it.

**What the model found.** `benchmarks/store_resizing_model.py` runs the rules through sequences of runs that may end at any point. Thinking out its steps
showed the first of these mistakes, and running it the other two:

- After growing from one to three, two disks could commit while the first still said "one". So on a change every mark must say the new number before
  anything is written.
- A shrinking that died after writing its mark vouched for folders that were then taken away. So on a change the seed is written before the mark.
- After a shrinking, a damaged disk 0 was outvoted by the stale folders beside it. So damage is judged for each number that the store may have had.

The faults on real processes then found the opposite mistake: a long-retired folder, once damaged, stopped the store for ever.

The model finds no breach in 32,505 states (three runs of 1, 2, 3 or 5 seats, one fault). It leaves out damage to most disks of a store that is halfway
through growing: if the only disk of a store of one is ruined just then, the stale folders beside it can win.

**Tests.** `tests/store/test_resizing.py`, `test_released_stores.py` and `test_founding_model.py`.

**Cost.** The first start with another number needs every controller, and every disk writable.
