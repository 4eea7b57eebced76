# E86: an empty word among `cables` gave a traceback

**Found by** an independent tester, a model. The action was answered 500, and the run went on.

**Cause.** Any word but `all` was indexed as if it were a pair. **Fix.** It is refused like any other wrong cable.

**Test.** `test_e86_a_word_that_names_no_cable_is_refused`. **Cost.** None.
