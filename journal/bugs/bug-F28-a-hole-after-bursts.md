# F28: a hole after bursts have ended holds a relay on the base layer for a minute

**Found by** a developer (a model) while tracing [F26](bug-F26-stripped-after-heavy-loss.md). Testers had a lead that the lowest rate stayed at 0.4 Mbps long after bursts.

**How it showed.** In 7 seeds of 21, some relays still had fewer than three layers 12 s after 30% loss had ended. Those that were traced had lost no packet since, and the plan gave them the layers.

**Cause.** A relay stays wary for 20 s after a burst, and the onset of heavy random loss looks like one. In that time it took any hole for the first of a new spell of rare bursts, which stands for a minute.
The plans that follow the end of loss change paths, and a change of path leaves a hole.

**Fix.** Among bursts, a hole only makes loss stand for 3 s. A new spell takes a packet that one of the relay's links has lost.

**Cost.** As in [F25](bug-F25-held-with-no-loss.md), rare bursts that are only further up do not bind a relay to four changes a minute.

**Test.** `test_f28_...` in tests/video/test_restraint.py, which failed without the fix.

## What that left

In ten new seeds, two had relays fall below three layers again, four of them from 7 s after the loss until the run ended.

**Cause.** Links come back one by one for 12 s after such loss, and each brings a plan. Every hole of that time came within 19 frames of a switch, and each made loss stand for 3 s more.
The layers' return had used three changes. So when a plan gave a fifth layer and took it back, that fall was the last change and went down to the base, and the holes kept it there.

**Fix.** Among bursts, a hole within 0.5 s of a switch is no sign of loss. Other holes still are, since they bridge a lull on the relay's own links. Ignoring all holes among bursts would have lost that.

**Result.** In that seed and five new ones, nobody had only the base layer from 3 s after the loss until the run ended at 12 s.

**Cost.** None was found. Replayed over the signs of three runs under bursts (rows of 8 hops at 5 and 10%, and 120 relays at 5% with 70 switches), loss stood at every relay throughout, as before.

**Tests.** `test_f28_after_bursts_...` in tests/video/test_restraint.py, and `test_f28_...` in tests/simulation/test_heavy_loss.py, which was the expected failure.
