# F2222: a `setup` that failed left another mesh's salt behind

**Found by** a tester, a model, on real processes. After a `setup` with a new mesh had failed on a full disk, each roof that took a later file for the old mesh fell silent.

**Cause.** `network.json` was replaced before `mesh.json`, and held two values that belong to one mesh: the salt and `spares_masts`. Nothing bound them to it. The tester also read in the code that a folder from before 0.5.0 would get other rescue slots under its old `run_id`, if another mesh was set up and then the old one again. The test below covers that too.

**Fix.** There are two parts.

- `setup` and the page write all their files beside the old ones, and replace none until all are on the disk. So a full disk changes nothing.
- A `run_id` keeps the salt and the fingerprint that it was first issued with (`standalone/seals.py`). They are read from the gateways' files, and `setup` saves those of earlier set-ups in `seals.json` before it replaces anything. This covers a power cut between two replacements, a `setup` that is never deployed, and a `network.json` that a failed `setup` of 0.5.0 has spoilt. The page goes by the same rule.

**Not built.** Deriving the salt from the mesh alone would silence the roofs of a folder from 0.3.0, whose salt is 0. A new field in `network.json` would stop 0.5.0 from reading it.

**Cost.** A `setup` needs room for a second copy of the folder's files. If 0.5.0 has already written the wrong salt into the gateways' files, the folder no longer knows the right one, and every roof needs its new file.

**Tests.** Those named F2222 in tests/standalone/test_failed_setup.py.
