# W26: the alert for darkness began its 15 s again whenever the reason changed

**Found by** an independent tester, a model, from reading the rules.

**Cause.** The rule looked at one series for each reason. **Fix.** It looks at the total.

**Test.** `test_w26_darkness_whose_reason_keeps_changing_fires_an_alert`, by promtool. **Cost.** The alert has no `reason` label; `/status` has the reasons.
