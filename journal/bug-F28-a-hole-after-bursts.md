# F28: a hole after bursts have ended holds a relay on the base layer for a minute (partly open)

**Found by** a developer (a model) while tracing [F26](bug-F26-stripped-after-heavy-loss.md). Testers had a lead that the lowest rate stayed at 0.4 Mbps long after bursts.

**How it showed.** In 7 seeds of 21, some relays still had fewer than three layers 12 s after 30% loss had ended. Those that were traced had lost no packet since, and the plan gave them the layers.

**Cause.** A relay stays wary for 20 s after a burst, and the onset of heavy random loss looks like one. In that time it took any hole for the first of a new spell of rare bursts, which stands for a minute.
The plans that follow the end of loss change paths, and a change of path leaves a hole.

**Fix.** Among bursts, a hole only makes loss stand for 3 s. A new spell takes a packet that one of the relay's links has lost.

**Cost.** As in [F25](bug-F25-held-with-no-loss.md), rare bursts that are only further up do not bind a relay to four changes a minute.

**Test.** `test_f28_...` in tests/video/test_restraint.py, which failed without the fix.

**Still open.** In ten new seeds of the final code, two had relays fall below three layers again: one relay for 3.5 s, and four from about 7 s until the run ended at 12 s. Those had lost no packet, but holes kept coming,
and each made loss stand for 3 s more. Why they kept coming, and why the layers first fell, was not traced. The expected failure in tests/simulation/test_heavy_loss.py has that seed.

The first form of the fix ignored holes among bursts, and was clean in 15 other seeds. It was dropped for fear of more changes below a bursty link, which was not measured. It is the next thing to try.
