# T541: under a deputy, a node that could not be started was never tried again

**Found by** a developer, a model, by reading.

**Cause.** A failed fork, or a disk that was not there yet, was only reported to the conductor. The keeper restarted only nodes that had run and died.

**Fix.** Both are deaths, and the keeper's own restart checks the disk as an ordered one does.

**Test.** The one named T541 in `tests/faults/test_deputy_conductor.py`.
