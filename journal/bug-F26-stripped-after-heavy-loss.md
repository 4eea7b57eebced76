# F26: a plan strips relays to the base seconds after heavy loss has ended (open)

**Found by** `test_the_base_layer_survives_heavy_loss_and_the_others_return_after_it`, under a change that [F9's journal](bug-F9-signs-that-bursts-give.md) describes and that is not in.

**How it showed.** Every link lost 30% for 5 s. Relay 89 had all five layers back, and 4.8 s after the loss ended a plan left it only the base. The next five plans moved it to and fro for 1.4 s.

**Cause.** Not traced. It is likely that links were still believed unusable, and that the plans followed their reports one by one.

No fix was tried, and no test shows it on today's code.
