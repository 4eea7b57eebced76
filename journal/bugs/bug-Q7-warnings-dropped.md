# Q7: `--json` and `explain` dropped the warning of a slow recovery

**Found by** an independent tester, a model (`planning/plan-json-hides-warnings.py`).

**How it showed.** On a ring of 90 the text warned of 3.8 s. The JSON and `explain` said 2.6 s and nothing else.

**Cause.** Each form chose its own lines.

**Fix.** One list of `warnings` goes into the text, the JSON and the page of both commands. The JSON also counts the access points that are left out.
The figure itself now allows for the longest detour, as the warning does. The disaster that once beat it (`mass` 20024 with `--radios`, 4.72 s against 3.7) took 3.6 s on the
first build of 0.3.0 with later fixes, against an estimate of 5.0. It is still an estimate, and takes no account of loss.

**Test.** `test_every_form_gives_the_warning_of_a_slow_recovery` and the next in tests/planner/test_true_answers.py.

**Cost.** None.
