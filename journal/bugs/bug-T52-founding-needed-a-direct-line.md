# T52: the witness was reached round a cut for a commit, but not for a founding

**Found by** an independent tester, a model, on real processes. With one controller away and another rebooted, the store waited for a head-end that it could reach through a gateway.

**Cause.** T37's fix routed only one of the three questions that a witness is asked, and its answer carried no watermark.

**Fix.** A line and the cables carry the same question and the same answer. Trust used to rest on the age of a connection, and now rests on the watermark's name (T51), which holds on any path.
A witness with no line is called for five times a second, and is awaited only if it has answered lately, so a dead one delays no founding.

**Tests.** The two that name T52 in `tests/head_end/test_witness_round.py`.

**Cost.** Those calls. A founding may take 0.6 s longer if such a witness has only just died.
