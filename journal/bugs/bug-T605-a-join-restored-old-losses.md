# T605: a command that joined the show gave a mended link its old loss

**Found by** a tester, a model, on real processes. With no majority the roofs behind that link stayed dark.

**Cause.** A joining command undoes the last one's faults by setting every link as the mesh has it. Until it has read the store, that is the founding mesh.

**Fix.** It learns the standing orders from the deputies before it joins, and sets their losses with the rest, on record. The store has the last word once it can be read.

**Test.** The one named T605 in `tests/faults/test_replaced_paths.py`.
