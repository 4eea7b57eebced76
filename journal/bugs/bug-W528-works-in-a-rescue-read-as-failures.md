# W528: in a rescue, switching off a drained roof counted as a failure

**Found by** a developer, a model, while tracing W527.

**Cause.** Both judges looked for the mark in the running plan, and a rescue's file has none. So the report listed a failure, which also lifted the rules on steadiness.

**Fix.** They read the plan whose rescue it is.

**Test.** `test_w528_...` in tests/simulation/test_judges_excuses.py.
