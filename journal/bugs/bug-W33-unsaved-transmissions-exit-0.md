# W33: `run` exited 0 though it could not save its last transmissions

**Found by** an independent tester, a model, on a disk that the record itself had filled.

**Cause.** The fix of W30 looked only at the main share's mark. The large files of `sent` fail first, and leave room for the rest.

**Fix.** It looks at both shares, and exits 2.

**Test.** `test_a_run_that_could_not_save_its_last_transmissions_says_so`.

**Cost.** None.
