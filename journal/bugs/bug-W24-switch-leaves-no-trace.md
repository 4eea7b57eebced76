# W24: the operator's choice of source was not in the record

**Found by** an independent tester, a model.

**Cause.** The record had only the source on the air. It did not tell a choice from a failover, and a choice that changed nothing at once left no trace.

**Fix.** Each choice adds a line with `chosen` to `sources.jsonl`. The tester's script looks in `events.jsonl`, so it still exits 1. That file holds scenario events, no scenario can choose a source,
and the audit excuses layer changes after each of its lines, which a choice must not earn.

**Test.** `test_w24_the_operators_choice_of_source_is_on_record`. **Cost.** Two lines in a row of `sources.jsonl` may have the same `source`.
