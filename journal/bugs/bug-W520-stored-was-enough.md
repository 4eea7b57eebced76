# W520: a moment off the air excused an `apply` that never ran

**Found by** an independent checker, a model, which [read c5b91e6c..f061c24c](../checking-the-kinder-judges.md).

**Cause.** Both judges asked only that an `apply` be stored if nobody was reachable in any one frame of its 3 s. They never looked again.

**Fix.** Both have two deadlines: stored after 3 s with a majority, and running after 3 s with the air as well.

**Test.** `test_w520_...` in tests/simulation/test_judges_excuses.py, which pauses the gateway for one frame.
