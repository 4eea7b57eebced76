# Checking the judges of local failures

The checker is a model, and wrote none of the code. It read the changes from 2f27894 to ddc7be1 in the audit, the outside checker, the fault generators, the simulator and the air's borders, the existing tests that changed, and commit 905a027.
For the tests of the radio, the tables and the page it read mainly the changed assertions. It asked of each change whether it is kinder than the contract or than what it replaced, and whether its check can fail.
Its experiments were simulations and staged records. It ran no real cluster, and not the whole suite.

## Drains and guarantees

The experiments used five relays, one of them drained. The *planted bug* makes a relay ignore its drain in a rescue.

| Story | Video packets from the drained relay | Both judges, at first | With the grace removed |
|---|---|---|---|
| All relays reboot in a rescue with no majority | 958, until the run ended 11 s later | Breach | Breach |
| Only the drained relay reboots in that rescue | 6 | Passed | Breach |
| Planted bug, and the head-end is down for 0.1 s | 58 | Passed | Breach |
| Planted bug, and a rescue that is held on begins about 2 s after the drain | 1,098, over 12 s | No breach of the drain | No breach of the drain |

**The first two break the contract,** by which a drain lasts through any restart. They became M2, which [stamps now prevent](standing-orders.md).

**The grace of 3 s was kinder than the contract, and than its description.** It followed any time out of reach, even one in which the relay lost no memory. It has been removed.
The checker guessed that it left the test of a drained relay in a rescue unable to fail. That was wrong: the test's kill and restart share a frame, so no grace began, and it caught the planted bug.

**The last story showed a second hole.** The clause bound only after 3 unbroken seconds with a majority and no rescue. A plan had marked the relay after 0.3 s. Since 515a506 both judges hold a drain from that plan on.

**No judge can fail a guarantee.** With controllers that ignored one, its access point was short for all 11 s. The report said so, and both judges passed the run. Only the tests of guarantees guard that clause of the contract.

After an `apply` the outside checker compares none of the report's figures, so they rest on the audit alone. Both judges pass over a refused event without asking whether the refusal was needed.
The other new clauses, on an order's harm and on a mesh that is not in force, have tests in which both judges fail. A run without orders is judged as before, and old seeds draw the same faults.

## The air's borders

The borders are harsher than one air, and within the contract. Their tests plant a collision across one, and demand the same lost receptions as in one piece.

**Raising districts from 320 relays to 500 made the tests' world kinder after two fault tests had failed.** It cured nothing, and cities of over 1,000 relays have districts of 320.
With 320, at 82634df, the reboot with 81 hops still starved for 4.7 s against a ceiling of 4.3. The cut after heavy loss passed, with 2.07 s. Both are now kept as tests of the open bug F60, with a ceiling of 5.5 s.

**That test was then loosened to expect a breach of promise 1.** The cut after heavy loss now switches epoch raggedly, which is listed as [F61](bugs/bug-F61-a-cut-unreported-for-seconds.md).
The checker's run at 82634df had no breach at all, so a later change brought it out. The checker did not find which.

## The simulator

**Planning costs less than before for a plain repair, and still more than the checker measured.** It timed 1,493 jobs in 36 newly drawn cities and six named ones of up to 4,000 relays, with renewals, patches and guarantees.
None took over 0.51 of its charge. That is CPU time in one process on a busy machine, so it leaves out waiting for a core and passing the plan between processes.

The prices were refitted twice while tests failed. By its author's account, the crowded reboot with seed 850010 went from 3.23 s to 2.74 s when a row's price fell. The lower price is fair, but that pass shows no gain in the product.

**Reports go round a cut cable sooner than in the product.** Real cables first miss three beats of 30 ms, and the way round has one more hop. The simulator charges neither.
With 150 ms to notice and 10 ms for the hop, the four tests of F42, F45 and the standby's forwarding still passed.

## The audit

**A rise that is dated inside a pause now counts.** That is kinder, and right, since rows are dated ahead. A false one, planted behind a cut link, earned no service.
It was not reported as a false claim, though the same row two frames after the resume was. It went unreported before the change too.

**Commit 905a027 is stricter.** With its second set to zero, its two new cases fail. It also gives Y4's test a ceiling. One staged record had to lengthen its break to keep the new rule.

## Tests that changed

| Tests | Verdict |
|---|---|
| F15's three expected failures, now tests of waiting | They ask less than before, and the contract allows both waits. They are audited, and demand light within 3 s of restarting the controllers. Those cases were reclassified, not cured. |
| F24, F35, F42, F48, T50 and T84 | Stricter. T50's limit has moved and still exists. |
| F11 | As strict for the far side of town. With no majority the rescue still takes the whole city. |
| The rescue's triggers | They follow the new design. F39's rescue may take 65 frames, where it had 30. One test of Y5 lost the half which showed that a rescue can come at all. The limits on darkness are unchanged. |
| Rows that a repair changes | Looser. A median of 15 and at most 60 became 40 and 150, the new design's target. The old limits, here and in two other tests, bind only a hurried repair. |
| Believing a lossy link | Looser on purpose: 15 s, where it was 4, if nobody is short. New tests demand it at once if somebody is. |
| The hub's death | It now kills every copy of the air too. New tests demand that a run outlives the hub alone. |
| Packets, tables, shedding and the page | They follow new interfaces and behaviour. The test of the page with no emulator no longer demands the headline "Live". |
