# W606: `drain` cut a path that was standing in for a new roof

**Found by** a tester, a model, on real processes. While the new roof's machine was down, a drain on the old path exited 0 and named nobody.

**Cause.** The drain was judged on the applied mesh, where those access points already had no working path.

**Fix.** It is also judged with the removed roofs and links that still stand.

**Test.** The one named W606 in `tests/faults/test_replaced_paths.py`.
