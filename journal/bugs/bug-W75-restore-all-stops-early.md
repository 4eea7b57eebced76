# W75: while a machine was lost, Restore all mended nothing

**Found by** an independent tester, a model, in Chromium.

**Cause.** A lost machine's nodes count as paused, so the page sent `resume`. That is refused while they are out of reach, and the page stopped at the first refusal, before `mend`, `rejoin` and `loss`.

**Fix.** An action that cannot be carried out is shown, and the rest are sent. Only a missing credential or a failing server ends the series.

**Test.** `test_w75_a_remedy_that_is_refused_holds_up_no_other`. **Cost.** None.
